# N780: a repair changes a hosted camera's pace

**Found by** `examples/pilot`, which sets each camera's packet delay once, as a user would. When `edge-1` is switched off, `cam-line` goes to `edge-3`, and its stretch
is booked at 497.6 Mbit/s instead of 478.1.

**Cause.** The planner picks the lowest rate that the deadline allows on the new path, for a stretch as for any segment. Nothing tells the camera or its program. A camera that is
slower than its booking can be late, and a faster one uses room that is not its own.

**Open.** A repair should keep the old rate if that fits. If it does not, the source's turn should carry the new pace.

**Test.** `tests/networks/test_pilot.py`.
