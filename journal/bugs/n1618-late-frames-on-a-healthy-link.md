# N1618: a chain ran with every frame late on a slightly slow link

**Found by** an independent tester, which is a model.

**How it showed.** The link was 2.5 ms too slow, and stayed `healthy`.

It has the cause and the fix of [N1603](n1603-slightly-slow-link.md). Its test is in `tests/agent/real_frames_test.cpp`.
