# An engineer's day, from the manual alone

**The problem.** A trial of 66dbdd8 as a mill's engineer ended with "I would not adopt it". Every complaint had since been answered by a
feature with its own tests, but nobody had gone through the whole day again as a new user. So I did, with only the README, `docs/` and
`--help`, before reading any source. The mill is a 10 Gb/s ring of 6 switches, a 5G gateway, 5 GPU nodes and 2 industrial PCs, with 14
chains. It ran on 4 agent processes, on a busy machine. Each figure is from one run.

## The seven jobs

| Job | With 66dbdd8 | Now |
|---|---|---|
| 1. Describe the line | A converter for the spreadsheets, the slow GPU's time everywhere, 40 fps for 30 | The two CSV files were read as they were. `wcet_us_on`, `memory_mb` and `rate_hz: 30` worked at the first try. Seven mistakes in a chain file came in one list. Fusing cameras still needs a device that stands for the job. |
| 2. Management's questions | Scripts around `plan` and `what-if` | One command each. `what-if` agreed with the real failure in 4 of 4 tries, where it had been wrong for 5 of 9. Its "100 ms" were 70 to 100. |
| 3. Changeover | 500 to 600 kB was refused for 6 of 8 cameras, and there was no way back | All 8 moved. A saved plan survived a drain. Undo, `--at` and `cancel` worked, and no chain missed a cycle through all of it. |
| 4. Maintenance | Drains stuck on a camera's own link | The 650 kB camera was drained, edited and given a standby. `rebalance` used the node that came back. A named token was made, used and revoked. |
| 5. My own programs | Nothing to attach to | Three scripts of two lines each. But see below. |
| 6. On call | No names, and two clocks | `status` and the metrics named the node and the chains, and `history` gave each chain's gap. A cut cable cost 70 to 100 ms and not 4.4 s. `plant -f --make-room` took the worse radio profile. |
| 7. The README | Worked | Worked. |

## What got in the way

| Finding | Outcome |
|---|---|
| The metric `chains_without_standby`, on which the released manual says to alert, was gone. Such an alert would never have fired again. | Restored, with a test. |
| `get` showed a fully protected chain on "gpu-new-3, gpu-new-3", which reads like a standby on the same node. | Each path is shown once. |
| A refused change of the plant said "move the chains first", and not that `--make-room` does so. | The command says it. |
| A revoked token got "send a valid token as Authorization: Bearer TOKEN", which means nothing at a command line. | The command says what happened. |
| My attached chain stayed `admitted` for over 10 s, and `apply` sent me to `get`, which said nothing. The mill declares 20 us of jitter on a wire, and the host took 55 at the median, so hardly a frame made its slot. `explain` said exactly that. | `apply` now points to `explain`. What a profile must cover was on a page for developers. It is now on the page for programs, and in the table of states. |
| `history` folded an undo, a timed change and its cancellation into one line "33 more", since one author had made them with no message. | Timed changes and cancellations now get their own lines. |
| Six protected chains were carried through a node's death, and `history` listed five. The sixth was still loading its new node's program when the old node came back, so its grant never changed. | The switch itself is now recorded. |

I found the missing metric only by accident. I had listed every name in the released manual's code spans, to be sure that a shorter manual
kept them, and fifteen were missing from the long one already. Comparing the two programs' metrics, options and JSON fields then showed that
this was the only loss that the changelog did not name. No test could have caught it, since the test had gone with the metric.

One wrong guess: after a `rebalance`, `history` said that a chain had "stayed on" a node on which I later did not find it. I took that for a
lost entry. But a later timed put could have moved it, and a put's entry does not name nodes.

## The manual

It had 33,600 words in 21 pages, and was accurate: I found one untrue sentence, in the README's limits. But it was ordered by the code's layers. To learn why
my attached chain did not start, I needed the page on agents. The options of `agent` were there too, `schedule` was on the planner's page, and
benchmarks stood on six pages.

| Option | Why not, or why |
|---|---|
| Shorten each page where it stands | That had been done before, and is how the sentences became too terse to read once. |
| Generate the reference from `--help` and the OpenAPI file | Both exist already. The manual only has to stop repeating them. |
| Sort by reader, then by task | Chosen. Users get 15 pages named for what they want to do, developers get `docs/internals/`, and figures get one page. |

Most of the saving came from tables of options that `--help` has, a table of timers that `timers.h` has, and
[figures that moved here](component-figures.md). Some of it went into three new pages: getting started, upgrading and troubleshooting.
Rereading every caveat turned up three that excused a wrong result under default settings: a timed change is late by the length of a full
stop, real packets' headers are not booked, and a link that fails one way can exceed a stated gap.
