# N2284: on one core, an overload looked like the node's death

**It showed** when a server's agent had one core and more frames than it could carry. With 120 control loops it was judged `failed`, and every chain stopped. With 25 Gbit/s it was `suspect` and its link `degraded`, again and again.

**Cause.** The carrier's thread has a real-time priority, and the loop that sends keep-alives and heartbeats has none. It got the core only when Linux forced that, for 50 ms in each second.

**Fix.** Once the loop is overdue for lack of processor time, it gets a real-time priority for a second, for up to a fifth of a core, and the carrier's thread rests for it (`agent_host/loop_guard.h`).

**What failed.** Raising it for one round at a time gave it a round every 22 ms, and the node was still judged `failed`. We infer that its heartbeats waited behind the controller's messages.
A rest alone would not do, since programs with a real-time priority take it. A lasting priority would let a large table hold up those programs.

**Test.** `LoopGuard.RaisesALoopThatStarves…` in `tests/agent_host/loop_guard_test.cpp`. `bench/ingest/run.py --lift --server-cores 1` shows the whole.
