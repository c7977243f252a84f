# One word for each part

**The problem.** A gate that counts its words must know when it has missed one. An [outside check](outside-check-of-rings-and-triggers.md) found parts that `push` had taken, and that got neither a word nor a count. An agent's pause of 0.12 s was enough (N2584).
So were its death, and a failure that took a device to another host (N2560). Some counts came seconds late, where nothing was missing, and two hosts could take the same part.

Each case had the same cause. Somebody forgot a count, or could not compare two, and went on as if nothing were missing.

**The rule.** A part has a number in a series, and each link of the way compares that with the last number that it has passed on. The difference is told by name or as `skipped`. Where two numbers cannot be compared, the word has `may_have_skipped`.

| Link | Its count | It goes on | It is unknown |
|---|---|---|---|
| The camera's agent | One series for each stint, in each manifest | Through a restart, from a shelf that is written before `push` returns. Across a planned change of host, since the last manifest says where its series ends, and the next where it begins. | After any other change of host, or a loss of power |
| The sink's agent | The last series and number that it has told | Through a restart, from a shelf, if the PLC has one host. Across a change of host, since the former one hands it on in the hosts' pact, once its program has taken the last word. | If that has not come by the new host's first manifest |
| The sink's program | Each word's place in its agent's run of words | The SDK subtracts. So it also counts the words that it dropped with a dead agent or an ended lease. | In a new process |

A host takes a push only if it is sure of an instance for it. After a stall, the push waits until the agent knows whether the camera is still its own.

## What it gains

`tests/faults/triggered_line.py` has nine chains on a ring of passive switches, with real processes on loopback, on a busy machine. Six have two hosts for each device. Its faults are kills and pauses of agents and programs, drains and new specs.

| 60 faults | Parts taken | Words | Counted as skipped | Missed where the sink was told so | Violations |
|---|---|---|---|---|---|
| Before, seed 2 | 9,765 | 9,545 | 10 | | **87**; two were parts that two hosts took |
| Now, seed 2 | 9,339 | 9,063 | 113 | 158, at 90 words | 0 |
| Now, seed 3 | 9,937 | 9,678 | 127 | 126, at 64 words | 0 |
| Now, seed 4 | 9,757 | 9,558 | 90 | 104, at 63 words | 0 |
| Now, seed 5 | 9,540 | 9,279 | 135 | 119, at 82 words | 0 |

In those four runs a count went on at a sink's next host 151 times. They were made before the last of the mends below.

The simulation checks the same rule with `--triggers --with attached`. With agent switches, 600 fresh seeds had 205,486 words and broke no rule. On passive switches, the last 560 had 149,249 words and no wrong count or order.
In one of them two hosts took a part (N2743). Five broke other rules, about cycles, revocations and a periodic sink's order. Those are not traced, and were not compared with runs that have no triggers.

## The choices

| Question | Options | Choice |
|---|---|---|
| Where the source's count lives | In its program; on its agent's shelf | The shelf. It needs no new record on the socket, and outlasts the program too. With two hosts there are two programs, so a program's count would not cross a change of host either. |
| Where the sink's count is compared | In its agent; in its SDK | Both. Only the program knows which words in its ring it read before the agent died, and only the agent hears of other hosts. |
| What a restarted agent tells of earlier parts | Their tags, from the manifests; only their number | The number. A spare machine may have told them since the shelf was written, and a word twice is worse than a count. |
| A false alarm that lends the sink to another host | Unknown; that host says that it told no part | The second. A pause of 75 ms is enough for such a stint, and it seldom gets a frame. |
| A push while the host before may still serve | Take it, and tell a cause; refuse it | Refuse it. Otherwise both may take it, and the sink may hear of it twice. |
| What `delivery` counts | Parts in place of cycles; parts beside them | Beside them. Cycles show an outage on a quiet line, and everything that judges a path reads them. A part that is late at its source is no longer a missed cycle, and its age goes into `too_old`. |

## What we got wrong

- **We took N2584 for a matter of stalls.** The trace showed a stint of 20 ms for the other host, from a false alarm. The first version called each of those unknown.
- **A count that was handed on was used twice,** when a chain had a period for a while and then a trigger again. Five parts were told a second time, in one of the first 200 passive seeds.
- **It was used twice once more,** by a host that had dropped its outlet and made a new one. That took 1,000 seeds.
- **Two hosts went by their own standing periods** to decide whose a part is. At a new spec with another period and host, both took one, and its sink heard of it twice. They now go by a time in the stint.
- **Each push waited out a doubt by itself,** so a cut-off host's source fell behind, and pushed old parts when it was back. And an agent that wakes without its grant hears of no later stints.
- **A late part that had taken a spare instance could pass a trial for its sink,** which had got only a cause.
- **The first instance after an outage counted as missed,** since it carried the fate of the parts that had waited.

## Cycles

A periodic chain had no such count, and lost words untold whenever a host lagged past its stint ([N2800](bugs/n2800-cycles-with-no-word.md)). It now keeps the same rule, with the instances as their own numbers (`ends/untold_cycles`).
A host counts the words that it leaves out, and hands the count on with the end of its last cycle. If that is where the next host begins, its first word has the count as `skipped`. Otherwise it has `may_have_skipped`. Each word has a place, so the SDK also counts those that lost their lease.

| Option | Against |
|---|---|
| The late host tells its words, and the next one waits | Every hand-over after a stall takes another round trip, and a mistake breaks the order. A wrong count cannot. |
| The next host works the gap out from the last instance that the other has served | That is final only after the other's window, and a pause of the chain would count as a gap. |
| A wider grace after the window | It only moves the edge. |

The simulation now holds every gap between two words against the later word, with no excuse for a broken host. That rule failed 7 of the first 200 passive seeds:

- **A cut-off host went on past its stint, as the pact allows,** and the next host counted the same cycles as left out. It now counts only those that nobody else can have served.
- **A sink's program was away as the stint ended.** Its host has no count to hand on then.

| Nine pauses of an agent, of 0.12 to 0.3 s; nine chains on real processes, on a busy machine | Changes of a PLC's host | Cycles with no word | Counted as `skipped` |
|---|---|---|---|
| Before | 59 | 15 | 0 |
| Now | 59 | 12 | 12, with no `may_have_skipped` |

In 220 fresh passive seeds no count was wrong.

A host that wakes from a stall must count before it answers, since its answer lets the next one begin. So it leaves out what is over even while it is unsure of all else.
`may_have_skipped` can be a false alarm: after a stint of one cycle, the next word may come before the count does.

## What stands in the way

1. **A dead host takes along what it has told.** No other can know, short of asking the PLC. That is most of what is unknown.
2. **A false alarm about a camera's host** gives the camera to another for a few instances. That one may take parts and never get a turn, so the sink is told that it is unknown. To know better, the first host would have to hold its next frame back until the other has answered.
3. **A part that no host takes is in no count.** Its source hears that from `push`. Nor is one that a GigE camera saw while it was stopped, which only a counter in its tags shows.
4. **A move to a later phase can still cost a part its result** (N2591). It has its word. Scripts that changed the standing period in both directions did not show it, so it has no marked test.
5. **A spare that is swapped in and out within a minute** leaves an old count on the first machine's shelf. `skipped` then also counts the parts that the spare has told (N2741). A restarted agent cannot tell whether another machine has had its node meanwhile.

## The rules in 0.7.0

`ends/triggers` begins a series when its camera comes from another host, and keeps it on a shelf. `ends/part_words` has the sink's count, and gives each word an `attachment::Place`. A run of places that begins with a count of 1 has an unknown number of parts before it.
`HostPact::hand_on` carries a `PartsTold`, which holds only for the stint that begins where it ends.
