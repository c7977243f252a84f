# N2082: a trial that failed by itself lost a state that had grown

**Found by** an independent tester, which is a model.

**How it showed.** One put raised `state_bytes`, and gave one input of a join with `min_inputs` a broken model. The state grew on the other input's results, and began anew at the abort.

**Cause.** The old limit of [N1561](n1561-abort-loses-grown-state.md) was lifted since the first result would commit the change. But that result had not tried the model.

**Fix.** The limit stays whenever a result can leave a program untried: with `min_inputs`, with a standby, or if the sink gets other bytes than before. The last two were found by reading.

**Test.** `StateLimits.N2082*`.

**Cost.** Those changes can use the larger limit only after their commit.
