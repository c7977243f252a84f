# Towards CI in 15 minutes

At 0.6.0, `.ci/run` took 43 to 56 minutes on 32 cores. Tests were two thirds of a build, and clang-tidy cost as much as another build. Each Python module claimed six
cores, and the sanitized builds' real-time tests ran one build after the other, at the end. [The earlier steps](ci.md) still hold.

The figures are seconds of processor time, single runs, on a machine with a load of 70 to 140.

## The whole run

On 706a4295 most objects were in the cache, about half of clang-tidy's passes were remembered, and no test's was. That is how a change of the ledger's code finds it.

| Step | Seconds | From |
|---|---|---|
| Three builds | 61 | 0 |
| Lint | 354 | 61 |
| Tests in real time | 547 | 61 |
| Tests that only compute | 1,200 | 61 |
| Tests that run alone | 33 | 1,261 |

**So such a change takes 22 minutes, and misses the aim of 15.** ASan's seeds and scripts are most of the longest step.
With only two tests and some pages changed, the run took 519 s.

## What each change gains by itself

| Change | Measured on | Before | After |
|---|---|---|---|
| Test files compile in groups | Five script files | 113 | 33 |
| | Five files of the ledger's tests | 87 | 37 |
| GCC collects its garbage only past 2 GB | One test file; one group; a small source file | 17.7, 32.6, 3.4 | 14.2, 25.7, 3.3 |
| GCC's `malloc` gets huge pages | One test file, twice | 16.4, 17.2 | 15.6, 16.1 |
| clang-tidy's checks stay out of system headers | `ledger/change.cpp`, `api/batch.cpp`, `saved_test.cpp` | 10.5, 32.6, 28.1 | 3.0, 15.4, 14.8 |
| clang-tidy gets huge pages | `saved_test.cpp`, twice | 12.9, 13.1 | 10.6, 10.6 |
| Most modules claim two cores | 24 modules used 0.1 to 1.0 cores, typically 0.45 | 5 at once | Up to 16 |
| A computed test's pass is remembered | A test whose program has not changed | Its whole time | A hash |

Later garbage collection raises a large group's peak from 1.2 to 1.7 GB. `scripts/compile.sh` hides the setting from the cache, so no object was lost.

## Groups

CMake's own unity build cuts by counting, so one new file would shift every later group and empty the cache. Ours cuts before the file whose name has the least hash.

Renaming the clashing private names would have lasted until the next test. But all 259 files had one shape, a named namespace around an anonymous one, so the joined
copy gives each file a namespace of its own. Two files needed an edit. Two traps were left:

- Our `hollowmere::testing` hid GoogleTest's namespace from the files after the one that included it.
- I had taken a clean compile for proof. But the tests' `agent::Way` hid the model's `Way` in a product header that came later in a group. That changed a class's layout
  without a word, and a test crashed. Each group now includes all of the product's headers first.

## clang-tidy

Version 16 runs each check over all system headers, and then drops the findings. A plugin of 30 lines narrows the search. With far more checks than ours, four files gave
the same 4,991 findings with and without it. The one loss that I know of: `bugprone-forward-declaration-namespace` no longer compares our declarations with the libraries' classes.
The plugin needs Clang's headers, which take 580 MB.

Linting a group of six took 18 s, and one of its files alone 15. I left that gain, since nothing else shows that a file compiles without its neighbours' includes.

## Real-time tests and compilers

Setting cores aside for real-time tests would leave those cores mostly idle while a cold run is short of them. So the two are kept apart in time: first all three builds,
then the real-time tests of all three in one ctest. Lint and the computed tests run beside those at idle priority. The release build's seeds used to compete with them
at normal priority.

Five of the seven scripts of `known.test_open_finds` pass whether or not their bug shows, and held the whole machine meanwhile. They now run before releases only.

## Remembered passes

Tracing the files that a test opens fails, because LeakSanitizer does not work under `strace`. Searching the program for the checkout's path is not enough, since a
compiler may cut a string into pieces. So a remembered test is kept from reading anything else. It runs in an empty folder with an empty environment, and its program
was compiled without `HOLLOWMERE_SOURCE_DIR`. The hash covers the program, its arguments and settings, the kernel's release and the installed packages.

## Tried or weighed, and left

| Idea | Finding |
|---|---|
| Hiding the members of `Script` | `script.h` took 16.6 s, and `agents.h` in it 15.6. `carrier.h` alone took 8.5 s, and has since hidden its parts. Scripts use the other members, and groups now read the header about six times instead of 34. |
| Instantiating each codec once | All objects together hold about 2.3 MB of codecs. I estimate that sharing them would save 200 s a build, and it could cost hot paths their inlining. |
| A lighter `ledger.h` | Its 5.6 s are spread over many headers, none of which adds much. |
| ASan at `-O1`, for `base`, `model`, `analysis` and `planner` | Two seeds took 19.8 and 15.7 s, against 19.6 and 14.0. Small functions are still not inlined. |
| Shorter stacks for ASan's allocations | 22.6 s against 21.1. |
| No check of use after return | 10.4 s against 21.1, but that is a check less. |

The last row shows where a warm run's time now is: each call of a small function pays for ASan's fake stack. I guessed that inlining would make that build three times as quick, and built the whole simulation with `-O2`.
Both programs then ran side by side on a busy machine. These are processor seconds:

| | Release | ASan at `-Og` | ASan at `-O2` |
|---|---|---|---|
| Three mixed seeds, twice | 5.6 | 65; 73 | 50; 60 |
| Two passive seeds | | 115 | 87 |

That gains a fifth to a quarter, and compiling only the simulation took 6,500 s. A change of a common header would lose more than the tests gain, so `-Og` stays.
An inlined function's variables still have their red zones poisoned at each call, which is why `AgentWork::add` took 16% at `-O2`. What stands in the way of 15 minutes after a change of the code is that factor of twelve:
only fewer seeds under ASan, or a check less, would remove it. The same profile found a real cost of the product, `pacers_wake_ups`, which built a whole `Node` at each call and took 4 to 7% of seeds with attached chains.

## Chance

Property tests now have a fixed seed, and the failure that prompted it was the product's ([N2250](bugs/n2250-tail-without-its-floor.md)).
Two tests of restores killed a controller that was already dead, and passed only because nothing had reaped it yet. That showed when I timed them under a parent that reaps at once.
