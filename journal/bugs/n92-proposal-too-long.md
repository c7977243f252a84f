# N92: a large changeover at a follower was tried for ever

**Found by** an independent tester that is a model, on 0.3.0. One that passed 64 MiB when encoded got no answer, and the follower planned it three
times a second after its client had gone.

**Cause.** The proposal was one frame. It counted as lost, and each new plan started the request's time limit again.

**Fix.** [Frames go in parts](n91-table-too-long.md). A large request whose proposal is lost 32 times gets 503, which ends it beside a leader of
0.3.0.

**Test.** The connection's tests of N91. Both original scripts pass.
