# N1015: a neighbour vouches for a restarted node before that has spoken

**Found by** an independent tester that is a model. With twelve clusters on four cores, the script of N58 showed it in 8 of 60 runs, and in 13 of 60 on 0.4.0.

**How it shows.** A node restarts beside a switch that is out of touch. Its chain says `running` for a second with no frames, and is revoked after 2.7 to 3.2 s.

**Cause.** Another neighbour reports its link as healthy before the new process's first heartbeat has come. That ends the node's silence, so the link to the switch has none to take over when it is reported as starting.

**Fix.** The controller notes when a node's old process ended, if a new one speaks within its lease. A link that is starting towards an agent that is not heard
has been silent since then, whatever the node's verdict is, and though that agent's last word vouches for it.

**Wrong guess.** The first idea was that a node which was missed stays so until it has spoken. The scene showed that nobody need have missed it: its only neighbour may be the one that is cut off, or the restart may take 5 ms.

**Measured** in 12 simulated restarts: the chain had said `running` until 1.05 to 1.55 s after the kill, and seven were revoked after more than 2 s. Now none is.

**Tests.** `Verdicts.NorDoesANeighbourThatVouchesForTheNewProcessBeforeThatHasSpoken` and `Coincidences.ARestartBesideASwitchThatIsCutOffIsAFailureLikeAnyOther`.

**Not covered.** A way across passive switches, and an agent that nobody missed and that is away for over 0.9 s, keep the second that a new neighbour has to start. Neither was staged.
