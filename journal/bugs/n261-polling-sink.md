# N261: a sink that did not wait for results was starved

**Found by** an independent tester that is a model.

**How it showed.** A PLC with a scan cycle called `hm_next` with a timeout of 0, or polled its socket, as the header allows. It got one result in a scan or fewer, fell behind, and soon all were late.

**Cause.** The agent sent a result only when the last had been answered, and a program answers by asking for the next. So that call never found one, and the socket never became readable before it.

**Fix.** Up to 64 results, or 16 MiB, wait in the socket. The programs' side has marked a late result by itself since release 0.3.0, so programs need no rebuild. One that is older still gets them one by one.
To count a result at its deadline, the agent works out how many are unread from the memory that the socket holds.

**Test.** `Attached.ASinkThatDoesNotWaitFindsAllResultsThatHaveCome` in `attachment_test`.

**Changed test.** `ASinkThatStopsReadingMissesItsResultsHangsAndIsToldSo` had the agent's clock an hour ahead of the sink's, so only the agent could see that a result was late. Now both can. It asserts the same.
