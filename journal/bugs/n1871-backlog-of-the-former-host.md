# N1871: old results reached a PLC after newer ones

**Found by** an independent tester, which is a model.

**How it showed.** A sink's program was a few results behind, within the deadline, when its host was drained. Two testers found it.

**Cause.** The next host began after the last slot of the one before. A result that waits for its program stays good until its deadline.

**Fix.** While its program has results of an ending stint to take, a host tells the others until when they are good. The next one holds its own back until they are taken or late, or that host has been silent for 0.3 s.

**Test.** `HostPact.N1871*` and `test_slow_sinks`.

| Not chosen | Why |
|---|---|
| Always wait for the last deadline | With a deadline of many periods, every drain would silence the PLC for that long. |
| Make the backlog late at the handover | Up to 64 results are in the program's socket already, and a drain would lose cycles. |

**Cost.** One field in the hosts' words. A slow program delays its successor's first results.

**The rest.** A `late` that the former program read after the deadline could still follow the next host's results. Each word now has [a lease](../sink-leases.md), and the SDK leaves it out once that has ended. `test_the_former_hosts_program_hears_nothing_once_the_next_has_begun` failed before that. `SinkLease.*` and `Attached.N1871*` test the parts.

**Older SDKs.** A sink that was built with the SDK of 0.5.0 knows no leases, and still spoke after its successor in a plain drain. N1894 and N1923 were left open for the same reason.
A device with several hosts now refuses such a sink, and drops one when it gets a second host (`Attached.N1871ASinkThatMindsNoLeases*`).
The SDK of 0.6.0 has leases but does not say so. It shows itself by stating its clock's offset, so a sink is refused only if it could have read that and has not. On a kernel without time namespaces all are let in.
Handing such a sink one word at a time would have refused nobody. But it leaves one stale word, and starves a program that polls.
