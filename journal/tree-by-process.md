# A tree that shows the processes

## The problem

`src/` had 29 folders side by side, each allowed to use all before it in one long list. Nothing said what runs in an agent, and the list allowed an
agent to call the planner. `planner` and `planning` sounded alike, `Step` named eight types, and every index was a `uint32_t`.

## The folders

They are now under `common`, `controllers`, `agents` and `clients`, and each of those is an include root. So no `#include` had to change, and the compiler
refuses one from an agent to a controller. That found three real crossings:

| Crossing | Moved to |
|---|---|
| `server/` held the agents' sockets and threads as well as the controllers' | `agents/agent_host` |
| `protocol/agent_view` read the ledger, so every agent linked it | `controllers/feed` |
| Agents took the feature versions from `ledger/` | `common/model` |

The other option was the group in each include, such as `controllers/ledger/ledger.h`. It shows more at the top of a file, but changes every file, and
enforces nothing.

`clients` may use everything, since the one program starts the other two kinds of process, and `schedule` plans with the controllers' code.
`planning` is now `job_pool`. `Step` is left for a put or a retire; the others became `Leg`, `Continuation`, `Phase` and `Undo`.

## Indexes

I expected hundreds of edits, which is why this was put off. With an `enum class` it would have been so, since indexes are subscripts and are counted up.
`IndexOf<Kind>` instead converts to and from plain numbers, and only refuses another kind. That took 25 edits in the whole tree, nearly all in `?:` and `ranges::find`.
It found no mix-up in the product, and one harmless one in a test.

It does not catch a number that has been taken out of a part or a resource and is then used as the wrong kind. Indexes that live in one file, such as a
search's labels, stay plain.

## One capacity rule

The planner and the ledger shared `Occupancy`, but the reserve, the attached programs' calls and the agents' `ReserveArbiter` each turned runs into slots and added them up again.
`model/draw.h` now says which slots a grant takes and how they add up, and all of those book through it. An agent cannot simply keep an `Occupancy`: it has only its own
nodes' grants, and must decide one slot at a time among the frames that are really there. That part is `dataplane/demand`. The audit keeps a sum of its own on purpose.

Whether a fallback stands in for a part stood twice, and whether a node may run a stage seven times. Each is now one function.

## The search for contested room

It is a tuned estimate, and the ledger's rules ask it whether a grant must wait for a displaced chain. I wanted it out of the rules.

| Option | Result |
|---|---|
| Drop it, and call room never scarce | 17 of the 31 recorded logs of 0.2.0 replay differently. |
| Call room always scarce while a chain waits | 5 of the 31 do. |
| From 0.3.0 on, the controller that plans a put asks it | Not built. Puts that are planned at once would each see plenty, and the ledger would still need its copy for old logs. |
| **A class of its own that never changes** | `ledger/scarcity` has the search and its figures. `ledger/contention` only knows who waits, and is the one place that a later estimate would be asked from. |

## Size

The aim was 57,000 lines in `src/`, from 62,169. It has 76,800, and the aim was missed. The folders and the indexes removed no lines. Then I read `api`, `admission`, `planner`, `format`,
`net`, `server`, `job_pool` and the clients as a newcomer, in search of things to delete. These were the steps:

| Step | Lines in `src/` |
|---|---|
| `plan_put`, which only tests and benchmarks use, goes to `lab/`; `has_ladders` was unused | −17 |
| One `stands_in` | +5 |
| One capacity rule | +18 |
| The search for contested room stands apart | +40 |
| One `may_run`, one way to sort without repeats, and one to end a shortened list | +7 |
| `schedule` used `lab/strategies`, though nothing in `src/` may. Those and `Offline` are now `clients/offline`. | +146, from `lab/` |
| The readers of measured delays, some 700 lines that only `profile` uses, go from `common` to `clients/measured` | +5 |
| Five files are split by job: the writers, the planner's bookings, the commands' `remote`, `together` and the API's loads | +122 |

So it grew by 326. I had expected to lose some hundreds, but a rule that stands twice is a few lines, and a new file costs twenty.
Behaviour is the same: the recorded logs keep their fingerprints, `simulation --runs 200` and `--runs 300` print the same before and after the two larger groups of steps,
and `schedule` writes the same ledgers for 4,600 chains, byte for byte, in four modes.

Why nothing larger went:

- **Nothing is dead.** A search for symbols that no object file refers to, and one for names that stand only once, found one function.
- **No logic is copied.** A search for six equal lines, or lines of equal shape, finds 33 pairs in 773 files. They are declarations, includes and tables of options.
- **The growth is features.** Since 0.2.0 the planner has gained 2,500 lines, the model 1,600, admission 1,500, the ledger 1,300 and the agents' cores 2,600, mostly for graphs, batches, handovers and healing.
- **The largest separable mechanisms are promised.** `legacy` has 1,478 lines, and opens the data of 0.1.0. The threads and prefetches that are left [were measured](threads-and-tricks.md).

To reach 57,000 would take dropping features that the manual describes. Of the 76,800 lines, 54,100 are code, and the rest is blank lines, comments, includes and namespaces.
