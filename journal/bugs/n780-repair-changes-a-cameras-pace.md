# N780: a repair changed a hosted camera's pace

**Found by** `examples/pilot`, which then set each camera's packet delay once, as a user would. When `edge-1` was switched off, `cam-line` went to `edge-3`, and its stretch
was booked at 497.6 Mbit/s instead of 478.1. In another run it was booked at 422.7, so the camera sent 13% more than it had room for.

**Cause.** The planner picked the lowest rate that the deadline allowed on the new path, for a stretch as for any segment. Nothing told the camera or its program.

| Option | Why, or why not |
|---|---|
| The plant states each camera's pace | No grant could differ. But the user would have to find a rate that suits every host, and the default would still be wrong. |
| The pace is a function of the plant and the spec alone | It needs no memory, but cannot give way to a port's load. |
| **Later grants keep the earlier ones' rate** | It covers repairs, drains and moves. A revoked chain has no earlier grant, and sometimes only a higher rate meets the deadline. |
| **Each turn carries the pace** | It covers every case, if the program obeys. A program that takes a GigE Vision camera over has to set its stream up anyway. |

**Fix.** Both of the last two. The planner first tries every host at the old rate, and then at any higher one (`planner/camera_paces.h`). It never goes lower, so a camera that is left
as it was can harm only its own chain. That holds for attached chains, since only those have a real camera.

**Tests.** `tests/planner/camera_pace_test.cpp`, and `tests/networks/test_pilot.py`, whose cameras take their pace from the turns.
