# Reading the whole tree

Each layer had been tested by whoever wrote it, and the running cluster from outside. Nobody had read all of it in one
go. So every source file and page was read once, looking for four things: lost data, a wrong answer, a crash on a user's
input, and growth without bound. Each fault below failed a test before it was mended.

## What found what

| Way of looking | Amount | Found |
|---|---|---|
| Reading | All of `src`, `web` and `docs` | Keys that grew without bound; `backup` replacing links and devices; `if_match` 0; long decimals |
| Typing commands wrongly | About 30 | A second change of one id was told against the status before the first |
| `schedule`, `verify` and `simulate` on random plants with extreme numbers | 4,000 plants, then 15,000 after the fix | A crash in the planner, on 8 of the first 4,000 |
| Random API calls, plant changes, faults and restarts on such plants | 120 clusters, half under ASan | `verify` failed a sound ledger after a node in a stage's `on` came back as a switch |
| Moves and drains, with slots of 1 us to 5 ms and deadlines up to 1.5 s | 90 clusters; 2 not judged, for a false alarm | Nothing: no cycle was lost |
| Sample files saved as other programs would save them | 220 variants of 6 files | Nothing: each was read the same, or refused with its cause |

I had read the planner's crashing line and seen nothing in it. The readers had been fuzzed, and
the planner had been run on random plants, but on sensible ones: every jitter table there ended below 0.0001. The gap was
between the two, in inputs that the readers accept and no test author would write. Yet `profile` writes just such a table
when it has too few samples. `tests/fuzz` now has a target that plans whatever the readers accept.

My first two attempts at a small test for it passed without the fix. It needs a link that can prove nothing, jitter on the
node behind it, and a deadline long enough for the search to get there and short enough for it to be asked.

## Keys of changeovers

The ledger keeps the outcome for each of 250,000 keys. For one chain that is one status. For an atomic changeover it is up
to 10,000, and a snapshot encodes each in full. `apply --atomic` of 300 unchanged chains added 61 kB to the backup each
time: 1.3, 2.5 and 3.7 MB after 20, 40 and 60 runs. The soak test sends only single changes, so its memory was flat.

| Option | Why not |
|---|---|
| Let a changeover use up one key for each change | A retry of a forgotten key would be made twice, and fewer than 250,000 keys would be kept. |
| Store each status once, and refer to it | A new format, and it bounds only changeovers that change nothing. |
| Answer an old key with the chains' present statuses | That is not the first decision, and nothing would tell the client so. |
| **Keep the key, and forget the results after 250,000 of them** | Chosen. A late retry gets 410 with the revision. The format stays. |

## Left as it is

- Booking a grant costs its slots times its repeats, and the planner does not count that as effort. A job of 100 periods on
  a node of 4,096 lanes, with 20,000 slots and a standby, held it for 0.7 to 2.3 s. [That has since been mended](bugs/u23-one-put-holds-a-planner.md).
- Under TSan and overloaded, `bench` reported no race, but failed `answers_honoured`. For all 6 chains, a put that the client
  had given up took effect after the next request for that chain, once about 100 s later. Its outcome was unknown, so
  that is allowed, and `all_answered` fails in such a run anyway. The check stays strict; `docs/api.md` now warns of it.
- No logic stood twice over six lines or more; the repeats were option tables and declarations. A count of names found no unused function.
  One dependency, RapidJSON, was installed and licensed but never included.
