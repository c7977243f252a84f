# Set-up and CI

## A sanitizer's report must not get lost in a cluster

A cluster is built to survive the death of a process, so an end-to-end test can pass while ASan has stopped a follower.
Searching logs would miss those that tests delete. Each sanitizer now writes to a file under the build folder, and any
such file fails the run.

That alone was not enough. With GCC's shared runtimes, a three-line program that overflows an integer ignored UBSan's
`log_path` and wrote to standard error. Linked with `-static-libasan -static-libubsan`, it wrote the file.

## Three builds on two cores

CI builds everything three times and runs clang-tidy, and must fit in 90 minutes on two cores. With 226 files, the first
step alone took 2,000 s of CPU, about 1,600 s of it compiling. I had blamed Beast and Asio, but the slowest files were
parsers and tests. Seconds of CPU for one file, on a busy machine:

| File | fmt header-only | **fmt compiled once** | and a precompiled header | ASan at -O1 | **ASan at -Og** | clang-tidy |
|---|---|---|---|---|---|---|
| `cli/get.cpp` | 7.4 | 4.6 | 2.9 | 13.7 | 5.3 | 9.4 |
| `format/read_plant.cpp` | 12.5 | 8.9 | 6.2 | 18.3 | 10.1 | 16.8 |
| `tests/ledger/admission_test.cpp` | 9.2 | 6.3 | 7.9 | 21.5 | 12.3 | 12.9 |

Compiling fmt once brought a whole build to 930 s. The precompiled header lost: it gains about a second a file, but hides
missing includes, and clang-tidy cannot read GCC's. Unity builds were not tried, since many files share names in their
anonymous namespaces. TSan skips the test programs of layers that start no thread.

## Finding the machine's Debian source

libraft 0.22 comes from bookworm-backports, at whichever mirror the machine uses. Parsing apt's two source formats would be
more code than the rest of the script, so it asks `apt-get indextargets` for the address that serves bookworm. This was
tried as an ordinary user with sudo, in a minimal debootstrap with a one-line `sources.list`, from a copy without `.git` whose
path has a space. Set-up never removes a package, even where another Boost is in the way: it stops and says so.

## What it costs

From a cold cache, `.ci/run` took 12 min 56 s and 146 minutes of CPU, on 32 cores that had other work (load average 45):
174 s for the tests, 146 s for lint, 273 s under ASan and UBSan, and 182 s under TSan. It has not been timed on two cores;
these figures suggest 75 to 90 minutes. clang-tidy is the largest part, at about 17 s of CPU for each of two files tried.

## Repeating what passes

A [wrong priority](who-is-revoked.md#six-runs-were-too-few) that showed in 4% of trials had passed CI many times. So I ran each test with real
processes five times under ASan and five under TSan, all at once (`ctest --repeat until-fail:5`). Two of 294 runs failed, and both tests were wrong.

| Failure | Cause | Change |
|---|---|---|
| A chain that moved to another sink was 400 cycles short after an outage | It looked like four seconds lost for good, and 1,484 repeats did not bring it back. The test waited for 100 more frames, which a stale count followed by a fresh one satisfies at once (18 of 1,026 trials), and then read before the other sink's agent was back. Holding that agent back gave 425 short with `unheard_agents` at 1, and exactly 0 afterwards. | It reads only whole answers. One repeat was 3 short, probably as two agents answered 30 ms apart, so it takes the median of five. The slack is still 2. |
| An agent did not know the link that it was told to silence | Agents learn of a new link after `PUT /v1/plant` is answered. | The test waits for that. |

## From 45 minutes towards 20

By 0.4.0, CI took 45 minutes on 32 cores. It ran about 100 files of tests with real processes three times, five at a time, and each step had the machine to itself.
Those tests mostly wait. A fresh clone also found little in the compiler cache, since its paths differed.

| Change | Why |
|---|---|
| Sanitizers get five of those files, and `make test-sanitized` the rest | It saves most of two of the three passes. |
| Lint, the sanitized builds and the sanitized tests in simulated time run beside the release tests, under `SCHED_IDLE` | They fill the cores that those leave idle. Tests that go by the real clock never run at that priority. |
| `CCACHE_BASEDIR` and `CCACHE_NOHASHDIR` | Another clone's objects count. |
| Large unit test programs are dealt out in shards | `agent_test` alone took over a minute on a busy machine, without a sanitizer. |
| ctest's timings outlive the clone, and the longest folders come first without them | No long test starts last. |

These were not timed one by one. Three ways to compile less were tried on single files, in seconds of CPU on a busy machine, and dropped:

| Idea | Before | After | Why not |
|---|---|---|---|
| A precompiled header of the standard library, Abseil and fmt | 4.6, 6.5, 7.3 | 2.4, 4.7, 6.4 | It has 129 MB, which the cache must hash for each file, and clang-tidy cannot read it. |
| Tests at `-Og` | 13.4, 26.3 | 10.1, 20.7 | The time goes into parsing and templates. The linker could also pick a test's slow copy of a template for the product's code. |
| Tests at `-O0` | 13.4, 26.3 | 10.8, 23.7 | The same. |

I found no cache for clang-tidy among Debian's packages. So `scripts/tidy.py` remembers each pass by a hash of the file with its headers, flags and checks. One small file then takes 0.4 s instead of 7.9.

## Tests that failed when the machine stood still

Work failed to land twice, each time on one test that failed by chance. Repeating the suite hardly shows such tests. At a load of 90 on 32 cores, a sleeping process here woke up to 165 ms late.
So I ran the modules while stopping their own processes at random, with SIGSTOP. The third and fourth passes had the changes that the earlier ones had led to.

| Stalls | Modules | Failed |
|---|---|---|
| All processes, for 50 to 400 ms, about every 1.5 s | 107 | 13, and 2 through my own set-up |
| A third of them, 30 to 190 ms, every second | 100 | 6 |
| A quarter, 50 to 130 ms, every 0.4 s | 98 | 4 |
| A third, 200 to 400 ms, every 1.5 s | 98 | 5 |
| The C++ tests that go by the real clock, 50 to 400 ms, every 0.1 or 0.2 s | 7 | 0, once `recv` was repeated after the signal |

| Kind | Change |
|---|---|
| 14 modules or base classes allowed no lost cycle, or no more than a gap | They allow what measured stalls of the agents can have cost (`tests/faults/stalls.py`). Outside a failure, that is nothing for a stall below 180 ms. |
| The meter saw waits for a core and stolen time, but no pause of the whole machine | It counts its own lateness too, less what it has waited itself. |
| The checker held a gap against one stall only, and its 99.9% rule knew of none | It adds them up. It took 240 ms as the least that drops a frame, but 230 ms did, since each hop adds a tick. It now takes 180 ms. |
| The checker dated a displacement from an alarm that had been taken back | It goes by the last one. |
| The checker wanted one spec at both cameras even during an abort, which one had not heard of just after the controllers' restart | It allows either until the abort is confirmed, as the manual does. This had failed 2 of 4 runs of `test_real_faults` under stalls. |
| An edit that was asked for during a false alarm got a new grant, just after the alarm had ended | The checker demands the same grant only if the chain was not displaced during the request. Seen once. |
| A false alarm changed the revisions, grants or story that a test compared | Where agents are not the subject, the cluster has one. Otherwise the test waits the alarm out, or allows it if a stall of 34 ms was measured. |
| `broken_profile` or `below_promise` appeared in what needs attention | Those tests name the kinds that they mean, or carry no frames. |
| Three outages of 350 ms were to make a link `held` | Each lasts until it is seen. |
| Another test's `up` could pick the port of a controller that was down | The harness keeps the claims. This was found by reading, and never seen. |
| The product was wrong | [N1390](bugs/n1390-late-picture-for-the-next-trigger.md) and [N1391](bugs/n1391-counted-in-two-rows.md) are mended. [N1392](bugs/n1392-own-pause-counted-as-lost.md) is open. |

On a busy machine the tests that allow for measured stalls are less strict than on a quiet one. What is left:

- `test_real_faults` showed a new cause in each of its last four batches under stalls, so it probably has more.
- A pause of the whole machine costs an attached chain more frames than its length, probably all that are on their way. In `test_real_faults`, pauses of 0.25 to 0.4 s around a fault still broke `no_gap_is_longer_than_stated`.
- `test_the_new_path_dies_while_both_grants_run` twice counted 280 cycles where it wanted 500. My guess is a leader that logged the revocation before it gave up, so the test now goes by the revocation's date. About 50 more runs did not show it again.
- In `tests/e2e`, a put can still meet a false alarm and be refused, and a few tests hold a repair against 2 s of the real clock. No pass showed either.
