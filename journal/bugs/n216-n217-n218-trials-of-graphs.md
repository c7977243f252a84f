# N216, N217 and N218: a graph's new grant was taken though it served a sink worse

An independent tester that is a model found all three, also in 0.3.0.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| N216 | A new model crashed on its first frame. `apply` exited 0, and the PLC heard `no_grant` for good. | The grant on trial was repaired to one without the PLC, and the display's picture passed that one's trial. | From feature version 3, a grant that lacks an end which the old spec has a way for does not pass. The spec is taken back. |
| N217 | A new spec named a camera whose program had not been started, and ran. Its sink heard only `absent`. | An absent camera was excused whenever another sink could do without it. | In a trial it is excused only if that sink's frames were failing under the old spec too. |
| N218 | A drain or a put handed a join with `min_inputs` to a broken model, and every later result lacked that input. | Any result proved a grant. | A result says whether a join did without an input, and whether a skip or a camera was the cause. It proves a grant only if the older grants' results lack as much. In a trial, a lack by a skip waits for [a trial's length](n240-n245-n244-results-that-lack.md) and any other fails. |

**Tests.** `WayBack` in `agent_test`. `AJoinThatLackedAnInputAnywayTakesANewSpec` guards against waiting for an input that was never there.

The first version missed a drain that moves only the model: both grants then share the join's turn, and the new one took the old one's mark with its output. Each now keeps its own.

K16's test had cut its camera off before the drain, which now waits for that camera's input. It cuts it off as the old grant begins to drain, and asserts the same.

**Limit.** An agent of 0.3.0 drops the marks, and a result then counts as whole.
