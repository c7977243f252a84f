# The passive campus with whole agents, and its two seconds

**The problem.** On passive switches, agents that stood for many machines fell behind (N1183, N1184), and a lost room of the campus took over two seconds (N1182).

**Method.** Live runs were on a 32-core AMD EPYC virtual machine that ran nothing else, old and new in turn, three times each. Semicolons separate the runs.
Profiles and `bench/repair_timeline.cpp` ran on a machine with a load of 30 to 130. They show only the size of a gain, and two equal runs differed by up to a third.

## The agents

| Cause | Mend |
|---|---|
| `up` listed all edge nodes before all devices. So the first of 20 agents had 4,138 ends of ways, and each other about 420. | They are mixed. The busiest has 808. |
| With the controllers away, each relayed report went over every way, so that agent sent up to 16,000 copies in a tick. | Each neighbour gets it over the four ways that worked last. |
| `may_be_deaf` walked all ports of the process for each defect. | One walk serves all defects of a tick. |

The three were not timed apart.

| | Before | After |
|---|---|---|
| `zone_outage.py`, controllers stopped: protected chains over their `gap_us` | 229 of 242; 214 of 231; 226 of 229 | None of 230; 228; 242 |
| Its 20 agents at rest, cores | 1.4; 1.5; 1.6 | 1.9; 2.0; 2.1 |
| `large_failures.py passive-campus`, with 16 agents | It never loaded. Twice no decision came in time, and once it was stopped after 70 s. | It loaded in all nine runs. Six were timed: 4.4; 7.9; 22.8; 27.0; 22.6; 26.5 s. |
| Healthy chains revoked, in those six | | None. In one, 39 were displaced for a moment ([N1372](bugs/n1371-n1372-passive-campus.md)). |

The agents cost a third more at rest, probably because each now has most others as neighbours.

**Wrong guess.** `may_be_deaf` had 41% of an old profile, so I took it for the cause of N1183. It had 2% there. The outages lasted 1.9 s, as long as reports are relayed.

**Not changed.** An agent that lags by more than 250 ms loses frames, and its neighbours still report it. So a host that is too small for its agents can still get chains revoked.

## The repairs

`Search::improve` belongs to loading, and has no part in a repair. The searches took 4 s in all, which six threads could do in 0.7 s. A record of each search showed where one thread worked alone.

| Change | What it removed |
|---|---|
| In a huge failure, a second try has the rank of a first | High priorities that found no place at `suspect` waited behind all others, and then took their room. One merge made 368 searches for that, and its round took 0.9 s. |
| One batched program's chains are dealt out by switch | 349 chains were one group, for 0.27 s and again for 0.16 s. |
| A huge failure's revocations are explained afterwards | Live, the last round of 11 or 7 chains took 0.29 or 0.23 s. |
| A port keeps the sums of its inputs | A tenth of the time of a plan, in one run of `schedule` on the passive rooms. The ledger was the same. I had hoped for a quarter. |
| A segment is followed past a switch only if the search goes on there | That step had 14% of the profile. Not timed apart. |

The options, in one run of `repair_timeline` for each of five rooms of the campus. All have the ports' sums, and none has the later explanations.

| Option | Settled after, s | Revoked in all | Of the two passive rooms |
|---|---|---|---|
| As before | 1.7 to 2.9 | 3,326 | 193 |
| Second tries | 1.5 to 2.7 | 3,250 | 190 |
| **Those, and programs dealt out** | 1.3 to 1.9 | 3,296 | 190 |
| Those two, and a loser's last resort waits for the next round | 1.2 to 1.7 | 3,354 | 207 |
| Those two, and every loser waits | 1.5 to 2.2 | 3,246 | 287 |
| Only that every loser waits | 1.6 to 2.5 | 3,448 | 226 |

Leaving the losers to later rounds was my first idea. It revoked many more in the rooms, so it stayed out.
Quicker planning can revoke more by itself, since more chains then have their turn before `down`.

| A room of the passive campus, live | Before | After |
|---|---|---|
| Light agents: until all run or are revoked, s | 2.73; 3.18; 2.65 | 1.67; 1.98; **2.09** |
| Revoked | 498; 443; 497 | 392; 544; 445 |
| Whole agents, with its switches and during a changeover, s | | 1.88; **4.47; 4.10** |
| Revoked | | 511; 470; 458 |

The old code took longer here than the 2.2 s of [the earlier runs](the-target-live.md). I do not know why.
In the two long runs one chain was that late ([N1371](bugs/n1371-n1372-passive-campus.md)). The others had settled after about 2.2 and 2.0 s.
Before the explanations were put off, six such runs took 2.4 to 4.6 s.

## What is open

- **N1182.** The two seconds have no margin. A round with graphs of three cameras takes 0.3 to 0.4 s. A graph's search takes no haste, and effort counts a paced port at far less than it costs.
- **N870.** `halls-67` took 2.33; 2.00; 2.10 s before, and 2.07; 2.05; 2.43 s with the second tries, so it gained nothing. No thread is busy throughout, and the decider's profile is flat. `halls-90` finds 13,900 places for 9,100 chains, since drafts collide. It was not run live.
- The loss of one of the two passive rooms (`passive-room`) was run live only once, on the busy machine and before the explanations were put off. It took 5.1 s.
