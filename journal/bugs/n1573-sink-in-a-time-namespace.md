# N1573: a sink in a time namespace took late results as good

**Found by** an independent tester, which is a model.

**How it showed.** A sink whose monotonic clock was behind got payloads up to 560 ms past their deadline.

**Cause.** The SDK compared the agent's times with its own clock.

**Fix.** A program states its namespace's offset in `ready`, and the agent converts every time that crosses the socket. For an older SDK the agent reads the offset from `/proc`.

**Test.** `Attached.ASinkInATimeNamespaceGetsItsDeadlinesByItsOwnClock` failed before.

**Not chosen.** An offset that is measured in the greeting would be wrong by any stall during it.
