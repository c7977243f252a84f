# A second reading of tests that were changed for 0.6.0

The reader is a model that wrote none of the changes from 2b27e2ff to c15982e8.

| Change | Verdict | What was done |
|---|---|---|
| `simulation/run.cpp`: after healing, a change may stay open if its chain is revoked and the failure could not abort it | Wider, and justified: nothing untried is committed without an operator. But it asked the product's own function, held in any state of the change, and was not counted. | It has its own terms, holds only in a trial, and is counted. The change must still end when its chain is retired. |
| `simulation/controllers.cpp`: wall clocks are spaced unevenly | A workload that changed after a failure, and justified. Two clocks that are ahead of two leaders' stamps by the same time look exactly like two right clocks after that long an outage. The README lists that under N64. | Nothing. |
| `simulation/change_rules.cpp`: only `left` lets a chain leave an aborted change; one that is revoked before its switch keeps its old spec | As strict. Each case still has exactly one spec that passes, and it is the contract's. | Nothing. |
| The same: an interrupting retire ends the chain's timed change | As the contract says: a retire always holds. | Nothing. |
| The same: a put may bring a chain into a timed change that asked for it as it was | It follows the product, and does not demand it. No seed reaches it, since each drawn spec is new. The scripts of N1872 make the demand. | Nothing. |
| `test_pilot.py`: on its slow links the chain with state ends at a gateway PC | The checks are the same, but it covers less: no hosted keeper runs on real bridges in CI. The product refuses the old spec, so that could not stay. | Nothing. The simulation now runs `--passive --states` in CI, which has hosted keepers. |
| `test_gige_source.py`: two pictures may lack their time | Weaker than its reason: any two could. | Only the first two may. `test_n1583_without_a_clock…` also passed if no picture had a time, and now needs one. |

## Checks that had been loosened in 0.5.0

| Check | Now |
|---|---|
| W17, `no_grant` after a long stall | Traced, and [a true cause](bugs/n1392-own-pause-counted-as-lost.md). The excuse stays, and needs a measured stall as before. |
| W18, a limit that went by the product's own date | `TracedSeeds.W18…` stages the same cut in simulated time, and holds the old limit. The guess did not come true there: every cycle of the outage counts. The test with real processes is unchanged, and its two failures stay untraced. |
| W19, the rule for room counted from the last alarm | It counts from the first alarm that names the failed part, or a link of it. |
| W20, cycles of a source that could not confirm | An operator's commit is no reason any more. The other two are counted apart. |
| W21, busy agents that were made quick enough | It stays while W21 is open, and is counted. |
| W24, frames around a chain's end | They are counted, apart for a chain that was over and one that had just been. |
| W25, an edit that was asked for in a false alarm | The excuse is gone. |
| W26 and the other excuses for open bugs | Their counts name the bug. |
| W22, W23 and W27 to W31 | Not changed. All but W29 and part of W31 are in tests with real processes, where a stricter check needs many runs to be trusted. |
