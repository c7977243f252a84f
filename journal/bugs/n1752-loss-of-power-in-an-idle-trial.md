# N1752: a loss of power in another program's trial lost the old state

Mended for a chain with one state. Found by reading, while mending [N1556](n1556-skip-ends-a-state.md).

**Symptom.** A new tracker was on trial on a stopped line, the sink's machine lost power, and the change was cancelled. The old tracker began anew.

**Cause.** The keeper sends back only the states of the spec that runs. A witness took that empty return for all that the keeper had.

**Fix.** On trial, a witness notes an empty return only together with a state that has been made from it.

**Test.** `Descent.N1752*`.

**What remains.** If the spec on trial has any state of its own, such as a second stage's, the witnesses still forget the replaced one. The sink is then told that it begins anew.
