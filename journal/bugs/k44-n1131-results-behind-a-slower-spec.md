# K44 and N1131: the first results after a change to a much shorter deadline

**Why K44 is a limit.** A camera has one turn in each period, and a change takes effect at one instance. So the first new frame is taken about a period after the last old one.
If the old spec's work takes longer than that period plus the new deadline, its last result does not exist when the first new one is due. Any system then has to give up one of four things.

| It gives up | Verdict |
|---|---|
| The order of results | A PLC that counts parts would apply a verdict to the wrong one. |
| The old frames that are on their way | They are as many misses, and their results are lost as well. |
| The change, unless it comes with `--interrupt` | That loses more frames, has no way back, and refuses puts that 0.4.0 took. |
| **The new deadline, for the first few frames** | Kept. Each of those results is still handed over, at once after the old one, and counts as a miss. |

A later phase for the new spec would spare one frame at most, and would move the camera's pictures for good. It was not built.

**The honest answer.** `plan` and `apply` now say how many results can be late at most, from the old grant's last slot and the new deadline. In the test they say 4, and 3 were late in the one run that I read.
A plain `PUT` does not give that number.

**N1131.** That test showed that `explain --misses` said of those results "the sink did not take it in time". The sink had been given them after their deadline. They now have the reason `held_back`, with the time of the hand-over.

**Tests.** `test_failed_trials.ShorterDeadlines` failed without either change. K44's marked test asked for what cannot be had. It now demands that a late result is handed over in the same microsecond as the last old one.
