# N1572: a replaced sink woke to old results

**Found by** an independent tester, which is a model.

**How it showed.** A sink hung, and its spare took over. When the first woke it was given its backlog, some of it with payloads.

**Cause.** The refusal waits in the socket behind up to 64 results, and the SDKs read in order.

**Fix.** Once the agent has hung up, both SDKs drop all that waits but the refusal. The spare's first `skipped` counts what the first had left.

**Test.** `Attached.ASinkThatWakesAfterItsSpareHasBegunGetsNothingThatWasQueued` failed before.

**Cost.** Results that wait when an agent dies are dropped too. The agent cannot empty a program's socket, so a program needs this release's SDK.
