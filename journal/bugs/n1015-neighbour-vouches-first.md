# N1015: a neighbour vouches for a restarted node before that has spoken

**Open.** Found by an independent tester that is a model. With twelve clusters on four cores, the script of N58 showed it in 8 of 60 runs, and in 13 of 60 on 0.4.0.

**How it shows.** A node restarts beside a switch that is out of touch. Its chain says `running` for a second with no frames, and is revoked after 2.7 to 3.2 s.

**Cause.** Another neighbour reports its link as healthy before the new process's first heartbeat has come. That ends the node's silence, so the link to the switch has none to take over when it is reported as starting.

**What would mend it.** A node that was missed stays so until it has spoken itself, or its word has been relayed.
