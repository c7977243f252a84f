# N1617: a dead PLC was called healthy when a trunk failed

**Found by** an independent tester, which is a model.

**How it showed.** The trunk to its farther host was cut, and the host beside it still got no answer.

It has the cause and the fix of [N1616](n1616-dead-device-turns-healthy.md). Its test is in `tests/health/passive_test.cpp`.
