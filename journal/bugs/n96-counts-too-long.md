# N96: a replaced controller showed lower counts once they passed 64 MiB

**Found by** an independent tester that is a model, on 0.3.0. It never got the others' counts, and answered without them after two seconds.

**Cause.** They were sent as one frame, which closed the connection.

**Fix.** [Frames go in parts](n91-table-too-long.md).

**Test.** The connection's tests of N91. The original script passes.
