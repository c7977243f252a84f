# N91: an agent whose table passed 64 MiB never got one

**Found by** an independent tester that is a model, on 0.3.0. Its connection was closed at each try, no chain through it started, and `status` said
"Healthy".

**Cause.** A frame above the limit closed its connection, and nothing split one. Tables, proposals and counts all grow with the ledger.

**Fix.** The connection itself sends such a frame in parts, so that holds for every kind of message. One frame in parts does not count against the
queue's limit. A controller takes up to 1 GiB from an agent. While bytes of a long message come in, an agent does not count its controller as silent,
since the answers to its heartbeats wait behind them.

**Test.** `CarryAFrameThatIsLongerThanTheirLimitsInParts` and `RefuseAFrameWhosePartsPassTheLimit` in `tests/net/connection_test.cpp`. The agent's
patience has no test of its own.

**Format.** Bit 30 of a frame's length says that more follows. It is set only where 0.3.0 would have closed the connection, and 0.3.0 still does.

**What is left.** An agent of 0.3.0 cannot get such a table, and `status` does not name an agent that lacks its table.
`tests/known/test_open_tools.py` shows the first with that release's own agent. Its limit is in its own code, and it takes its table in one frame.

**In 0.5.0.** The rest has ended, since agents of 0.3.0 are [turned away](../converter.md). Its marked test is gone.
