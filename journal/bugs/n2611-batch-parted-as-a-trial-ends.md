# N2611: a batch was parted when one of its grants got leeway

**Found by** `simulation --seed 569 --controllers 5 --mix`: a frame that came in time was done 400 us after its booking.

**Cause.** A frame whose grant has no leeway waits on the agenda, and goes straight to its program. Its batch mates do the same, as long as the node has such a grant.
Here the grant got its leeway while the frame waited. The frame still went straight to the program, alone, while its mate waited in the lanes' queue and then found the lane taken.

**Mend.** At its booked start, a seat's frame that may go late by now joins the lanes' queue. So the choice is made at one instant for the whole batch.

**Test.** Only that seed, which is in `simulation.promises`.
