# N2800, N2592: a change of host left cycles with no word and no count

**How it showed.** A server was paused or cut off for 0.1 to 0.2 s, and the false alarm moved a periodic chain's PLC. Up to four cycles got no word at either host, and `skipped` was 0.

**Cause.** A host may not speak after its window, since the next host's words would then come first. One that was late left its last words out, which is right, and told nobody. Only triggered chains had a count that crosses hosts.

**Fix.** Periodic chains now keep [the same rule](../one-word-for-each-part.md#cycles). The late host counts what it leaves out, and hands that on with the answer for which the next host waits in any case.

**Tests.** `Stints.N2800*`, and a rule of every simulated run: a cycle between two words is missing only if the later one says so.
