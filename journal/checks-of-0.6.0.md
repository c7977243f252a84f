# Who tried the fixes of 0.6.0

All testers are models that had not written the code. Each find has a script on real processes, and a control without the trigger.

| Tested | Part | Finds | Caused by a fix |
|---|---|---|---|
| 0.5.0 | The core, with a record of requests and frames | 18: N1712 to N1729 | |
| 0.5.0 | Clients and adapters | 11: N1703 to N1711, and scripts for W2 and W3 | |
| 0.5.0 | The operator's tools | 7: N1751, N1790 to N1794, and N1724 again | |
| Fixes | Adapters, routes, exported scripts and commands | 7: N1800 to N1806 | 5 |
| Fixes | Plants, changes, guards and restores | 4: N1771, N1772, N1812, N1814 | 3 |
| Fixes | States, hosts and counts | 5: N1754, N1755, N1810, and rests of N1042 and N1561 | 2 |
| Fixes | Verdicts, last copies and timed puts | 3: N1782, N1783, N1816 | 2 |
| 2b27e2ff | The core, with a record of requests and frames | 8: N1870 to N1874, N1878, N1879, N1901 | |
| 2b27e2ff | Clients and adapters | 13: N1881 to N1892, and N1871 again | |
| 2b27e2ff | The operator's tools and upgrades | 11: N1875 to N1877, N1900, N1902 to N1907, and N1870 again | At least 3 |
| Later fixes | Hosts, verdicts, clocks and shared processes | 8, among them N1821, N1822 and N1909 | All |
| Later fixes | Commands and changes | 10, among them N1842, N1862, N1863, N1865 to N1869 and N1908 | All |
| Later fixes | Adapters and exported scripts | 8: N1921 to N1928 | 7 |
| c15982e8 | The core, with records and 54 minutes of random requests | 10, among them N1932, N1960, N1975, N2030, N2051 and N2053 to N2055 | 2 |
| c15982e8 | Clients and adapters | 11, among them N1945, N1976 to N1982 and N2031 | 3 |
| c15982e8 | The operator's tools, with 205 upgrades | 7: N1930, N1931, N1933 to N1935, N2050 and N2052 | 2 |
| Their fixes | States, plant time, hosts and sinks | 6: N2032 and N2034 to N2037 | 5 |
| Their fixes | Changes, undo and shared processes | 7: N2033, N2038 to N2040, and two that undid a fix of N1638 | 5 |
| 10476081 | The core, with 12 whole records | 16, ten of them of rank 1, most in states and timed changes | At least 1 |
| 10476081 | Clients and adapters | 14, among them N2180, N2181 and N2140 to N2146 | |
| 10476081 | The operator's tools, with 77 upgrades and 30 restores | 15, among them N2120 to N2122, N2161 to N2163 and N2182 to N2185 | At least 2 |
| Their fixes | States and boots | 8 | 4 |
| Their fixes | The cluster, changes and exported scripts | 10 | 4 |
| Their fixes | Hosts, shared models and verdicts | 10 | 7 |

Nobody tested the mends that answer the last three rows, but for running those testers' scripts again.
The rate of finds has not fallen: the last three testers of the whole product found 45 bugs in an hour. Of the 16 in the core, 14 came from reading the code and two from the loads.

N1802 was a nearer card that moved a host's route off its grant. [N1691](bugs/n1691-two-cards.md)'s check of a new plant ends it.

Upgrades from 0.5.0, one process at a time, held in 14 runs under load, and in one with TLS, state and hosted devices. A later tester made 39 more at random. Nobody tested the limits on agents' messages but their author.

Three testers found 25 regressions in half an hour each, in fixes that had all passed their own tests and scripts. Most lay in the ordinary case beside the one that had been mended.

## The simulation found what merging broke

Six developers mended one family each. CI's seeds all passed after their first merge, and six failed after the second.
Three were N1744 and two were N1764, both caused by fixes and mended. The sixth was N1765.
Since then [a seed keeps its scene](seeds-keep-their-scenes.md).

## Changed tests

The testers also read the assertions that the fixes had changed, and found most as strict or rightly different. These were not:

- The excuse for a change of host allowed 1.2 s where the wait is 0.7 s, and `FormerHost.StopsServing...` allowed any gap. Both were narrowed.
- The search of changes lets an operator cancel a trial that used to commit itself (N1527).
- `test_new_epochs` waits for a token to be confirmed, where it demanded 200 at once (K6).
- The adapters' tests no longer cover root's packet socket.
- After the simulation has healed, a change may stay open if a failure could not abort it and its chain is revoked. That is a wider excuse.
- The simulation's wall clocks are now unevenly spaced. In one seed two of them were ahead by the same three years, and moved plant time. No controller can tell that from a long outage, so it is listed with N64.
- `test_pilot` has its tracker's sink on a gateway with its own agent, since its slow links cannot prove another place for the stage (N1331). Its checks are the same, but no test on bridges has a hosted keeper now.

## The scripts of open bugs

`tests/known/finds` has the testers' scripts, reformatted by a program so that they pass the linter. That broke two of them, in their set-up, which a run of the copies on 0.5.0 showed.
So the runner takes only an exit code of 1 together with the script's own verdict for the bug. They took 200 s together. CI then failed on one of them, whose name its shortened log did not keep. All passed when they were run again, so we think that the 15 scripts beside it had spoilt its three tries. Further tries now run alone.
Their folders keep the testers' near-identical libraries, since each goes when its bugs are mended.

## What the work itself showed

Compiling set the pace. A file takes about 10 s, and `-O0` saved only a fifth of that, since the time goes into headers. With six trees on 24 cores, one rebuild after a merge took a quarter of an hour.
So the developers merged at two fixed times, and shared each rebuild through the compiler's cache.

## CI filled its disk

CI ran out of disk in the middle of its tests. Its three builds took 28 GB, and it shares a disk with the developers' trees, which had left 14 GB.
Most of a test program was debug information, so that is now compressed at the link: `hollowmere` went from 182 to 81 MB.

## The last checks

These ran on the product of f42514c1, which has the last fix. They shared the machine with CI.

| Check | Result |
|---|---|
| The scripts of all 208 bugs of 0.5.0 | 199 pass. Six are open: N1593, N1595, N1596, N1628, N1637 and N1639. N1514's takes the former steps for going back, which no new release can mend. [N1598](bugs/n1598-signed-certificate.md)'s scene is no longer possible. N1584's had no verdict, since its model ended, for a reason that we do not know. It passed in four other runs. |
| The 76 scripts of the last six testers | 71 pass. The others show N2084, N2095, and the rests of N1620, N1701 and N2038. |
| Seven records under faults, of a minute each | Six kept every promise. One showed [N2191](bugs/n2191-silence-behind-a-silent-switch.md). |
| 600 fresh mixes from seed 220000001 | One broke a rule: [N2192](bugs/n2192-openings-differ-after-a-snapshot.md). |
| `make demo` | It kept all of its promises. |
| `make demo-real` | Ten runs of ten passed. |
| The tarball, unpacked elsewhere | It ran and drained the example's chain. |

## The scripts of earlier releases' bugs

On c15982e8, the scripts of 122 earlier bugs and 36 earlier findings showed nothing that 0.5.0 does not show. That of N42 had no verdict on the loaded machine, and passed when it was run again. Two needed nginx and Prometheus, which they did not get.

## The scripts outgrew their four parts

Under ASan, at idle priority beside other work, all four parts of `scripts_test` ran into the limit of 1,200 s, with 917 of about 1,280 scripts done and none failed. They are now cut into 24 parts. The scripts and the limit are the same.
