# N1752: a loss of power in another program's trial lost the old state

Mended. Found by reading, while mending [N1556](n1556-skip-ends-a-state.md).

**Symptom.** A new tracker was on trial on a stopped line, the sink's machine lost power, and the change was cancelled. The old tracker began anew.

**Cause.** The keeper sends back only the states of the spec that runs. A witness took that empty return for all that the keeper had.

**Fix.** On trial, a witness notes an empty return only together with a state that has been made from it.

That was not enough if the spec on trial had a state of its own, such as a second stage's, or if its tracker skipped. So a witness also keeps what it knew before the trial, until one of its turns sends a frame.
The new keeper takes from that the states which the trial's returns lack, if no silent witness can hide newer ones.

**Tests.** `Descent.N1752*`. Two failed before their fixes. The third shows that a state which a result has ended stays ended.

**Cost.** One more copy of the states on the stage's node during a trial, and in its answer, from feature version 5 on.

## The witness no longer guesses

A witness had taken a frame that one of its turns sent for the end of the old states, and a spec with a stateless branch for one that may have ended them. Both lost a state that no result had ended.
Now that [the keeper tells of each ending](n1878-ended-state-returns.md), a witness keeps the older states for as long as the trial lasts, and only an ending removes one.

One spec on trial can supersede another that has moved a state on. So a witness sets aside what it knows at each spec that leaves a state out, and the inquest takes each state from the last that had it.

**Tests.** `Endings.N1752*` and `Inquests.N1752*`.

## Any number of corrections

A witness had set aside only four such specs, and left all of them out if its answer passed 3 MiB. The keeper too dropped its oldest state once it had 48.

A witness now keeps, for each state, the last spec that had it, and sends each state's bytes once. Where a bound is still reached, the keeper and the witness give up the states whose lines began last.
Those began on trial, and no abort needs them.

**Tests.** `Inquests.N1752*` and `Keepers.N1752*`, with 100 corrections and with 24 states of 64 KiB.
