# Who controls the camera

**The problem.** A GigE Vision camera obeys one program. The source took it at its start and kept it, so no spare could attach (W3), and a copy that had lost it never knew (N1581).

**The rule.** A copy controls the camera only while it gets turns. It takes control at a turn, or just before the first ([N1925](bugs/n1925-first-frames-wait-for-set-up.md)), and sets everything anew, and gives it up when the turns end or its agent goes.
Control is a lease of 1 s, which a heartbeat renews every 0.2 s. After a gap of that length the source assumes nothing, and takes the camera again. A camera that triggers itself then has one `failed` frame, since material may have passed unseen.

A hosted, triggered camera is offered to other hosts after half a period without a turn. If none has taken it, its features are not set again (N1924).

A lease of 0.5 s would end with one lost packet, which Aravis repeats only after that long.

**Measured** with a stand-in for the camera and a period of 100 ms, on a busy machine:

| Event | Triggered | Triggers itself |
|---|---|---|
| From the death of a host to the release of the next good frame | 1.0 and 1.1 s | 1.1 s |
| Frames lost in each of four drains | 0 | 3 |

**Cost.** A stall of 0.8 s or more restarts the camera, where it took 2 to 3 s. There are six heartbeats a second, which makes N1596 more likely. A copy that starts while the camera is taken finds mistakes in `--set` only at its first turn.
No real camera has been tried, and one that is slow to take its features will lose more frames.

## The rules in 0.7.0

### Late pictures

A picture does not say which trigger it answers. So after a triggered picture has missed its turn, frames are `failed` until it has come. A trigger whose answer is lost is sent again after 0.5 s, and both its pictures are awaited in that way. If one never comes, that lasts about 1.5 s, in which the camera gets one more trigger.
After a camera has answered no trigger for a while, it lasts half as long again as that while, and 10 s at most.
Without `--trigger`, the program turns off a software trigger that the camera still has.

### Taking the camera

A camera obeys one program at a time. So each copy controls it only while it gets turns, and sets all its features anew when it takes it, unless it left it within the last two periods and no other host has had it. The others wait as spares.
The features are set just before the first turn if the camera is free, and otherwise in it. A plain put leaves about 0.1 s less a period for that, so a camera that takes longer misses the chain's first frames.
The camera's heartbeat timeout is set to 1 s. That long after its host has died, or its program has stalled, another copy can take it.
