# N334: a fast model could never pass its trial behind a slow one

**Found by** an independent tester that is a model. Release 0.3.0 has it too.

**How it showed.** A model of 0.8 s was replaced by one of 5 ms, with a deadline to match. Each try was taken back, with "its frames were lost on the way".

**Cause.** Results are told in order, so the new ones waited for the old spec's last (K44). The trial's length counted only the new deadline.

**Fix.** The trial's time begins anew with each good result that has to wait before the sink has heard anything of its spec.

**Tests.** `SlowModel` and `SlowPredecessor` in `agent_test`.

**What failed (N356, N357).** The first fix lengthened the trial by as much as the deadline had shrunk, unless a program had failed. A retester, also a model, broke that both ways within minutes.
Behind a quick spec with a deadline of 8 s, one whose PLC hung kept the chain for 9 s. And a model that failed only its first frame got no more time.
