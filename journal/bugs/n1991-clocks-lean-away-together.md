# N1991: without controllers, clocks that agreed ran away together

**Found by** the simulation, in mixed seed 620. It is a regression of the fix of [N1575](n1575-clocks-drift-without-controllers.md), and no release had it.

**How it showed.** All controllers paused for 2.8 s. No crystal drifted, yet all agents' clocks fell behind by 0.45 ms. The controllers' first answer set them forward at once, and a job that was under way became late.

**Cause.** An agent learns of a lead some ticks late, so two that lean towards each other overshoot, and then swing for good. With busy agents the swings are uneven, and carried the whole plant along by up to 250 ppm.

**Fix.** The first 50 us of each lead do not count.

**Test.** `TracedSeeds.N1991…` failed with five of its eight seeds without the fix.

**Cost.** Clocks that really drift settle 50 us further apart on each link.

**What is left.** After a real drift, the first answer of a controller still moves a clock at once, which can cost a tight job its cycle.
