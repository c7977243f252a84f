# U18: a cancel that is saved after its instant loses cycles

**Open for a retire.** The simulation found it, in a seed that has since drifted.

**How it shows.** A cancel is decided in time, but slow disks save it only after the instant. The camera has stopped by then, as it was told to, and those cycles count as missed.

**What was tried.** Two scripts stage it. With a change of camera, as in the seed, no cycle is lost any more. With a retire they are.

**Why it stays.** An armed camera must switch with no controller, and cannot hear of a cancel that is not saved yet. So no design has those frames. The counts are true, and `cancel` returns only after the instant.

**Test.** `Coincidences.U18…`. The one for a retire is marked.
