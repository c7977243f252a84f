# A second reading of the tests that later fixes changed

The reader is a model that wrote none of them, and only read `c15982e8..25711f89`.

| Test | Verdict | Reason |
|---|---|---|
| `miss_rules.cpp`, U12 | **Weaker** | A miss that names the wrong program now matches no answer, and passes. Require that its grant had that program. |
| `change_rules.cpp`, N1983 | **Weaker** | Its comment lets a chain pass between timed changes. Its code asks for no earlier change. The spec is still checked. |
| Deleted scripts of N1519, N1586, N1922, N1925 | **Weaker** | Their successors test the mechanisms. None measures the repair time, real pings, repeated faults or first frames. The scripts were only marked `by_chance`. |
| Redrawn seeds | **Weaker** | The odds are the same, but the old scenes are gone. Drill 55 and N1083 have no script. Two seeds are newly excused (K31, N1993), and one no longer. |
| Deleted scripts of N1668, N1891, N1901 | As strict | Plain tests tell the same stories, two with stand-ins. |
| OPC UA order, N1894 and N1923 | Rightly different | They demand exact counts, but now have leases. These two cases are untested without leases, as from 0.5.0. |
| OPC UA sinks without an agent | Rightly different | They first get one word, as N1945 requires. |
| Rings with `other_bytes` | Rightly different | Bounds grow, but the old figure was false for Linux. A new test demands the refusal. |
| `dues.cpp`, U11 | Rightly different | Wider, for frames that were really carried. Each counts once. |
| `change_rules.cpp`, N1982 and copies | Rightly different | Inheritance is the new rule. No program runs a copy. |
| U18's sync time | Rightly different | The cancel is now always saved late, as meant. |
| A clock's long step | Rightly different | The lone step has its own test. Every step also waits 100 ms first. |
| N1331 | Rightly different | The old spec now gets a copy, which is tested. The exception is narrower. |
| `HostedCamera` (unlisted) | As strict | Its hyperperiod is now 30 ms. The assertions stand. |
| U5's killed model | As strict | A kill must give results. The old case stays, marked, as a crash. |
| Deaths, quarantine, slow sinks, `Descent`, accounting | As strict | A new field, new names, moved code. |
| N1770, N1638, N1312, N1910, U37 | Stricter | The marks are off. |
| W19, W25, GigE times, outages, `is_left_revoked`, ledger audit | Stricter | They excuse less or check more. |
