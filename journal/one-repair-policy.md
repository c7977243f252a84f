# One repair policy, and a net that loses no chain

**The problem.** [The mode for crowds](crowds.md) kept the two seconds by revoking chains that had room (N2540). A starved leader revoked 6,465 of 8,981, and a campus that is 95% full lost up to 90% more than one pass by priority.
It searched with a quarter of the effort, so none of its "no"s was worth anything. Each refused chain was searched again at every verdict, and the fixed end could not tell a chain without a place from one without a search.

**The last of these rules broke promise 6, and is gone.** [Brief searches](brief-searches.md) has the net as it is now, and newer figures.

## The rules

| Rule | Because |
|---|---|
| More than 64 chains get a **pass** on all threads, with whole searches. It is the only threshold left. | The yardstick is one pass by priority, so the product makes that pass. |
| A priority begins when the one above it has ended. | Otherwise a slow search loses its room to the next priority, and a solve must take it back. One such chain cost 0.4 to 2 s on the full plant. |
| At its first "no" the pass releases all old room, and plans on as if the verdict were final. Places that do not fit yet are kept as drafts. A refused chain also tries the degraded ways. | That "no" is then the one of the final verdict: the chain **has had its turn**. |
| A pass begins again only when a part closes or fails, and its searches then stop at once. | It used to wait for its slowest search at every verdict. |
| A search that has lost a race tries the same switches first. | On the full plant the first pass came to 706 chains instead of 346, in one run each. |
| At the final verdict the refused are sifted once more, and revoked as soon as that ends. Among many, those that have not had a turn go first. | Room may have opened. A second room's chains had waited 0.85 s behind that search. |
| A chain that takes the room of many repairs leaves headroom. | Nine tight places had named 229 losers. |
| **After 1.54 s the net revokes those that have had their turns,** beside the round under way. | Their turns gave them all that promise 6 does. A part that comes back voids all turns. |
| **After 1.75 s it takes more than 64 without a turn only if they have `readmit`,** and so have all behind them. | They are told in time, and the pass that goes on readmits them in order. Any other chain would be lost for good, and a backlog is no evidence against it (promise 4). It stays `displaced`, and is late. |

A solve now releases only the repairs that stand in a draft's way, rivals first and in doubling steps, and books the rest again 16 at a time. It used to check each of a room's 1,200 repairs, at 0.3 ms.

Across passive switches the ledger booked a chain's old grant again beside its new one, and settled that overbooked state. On separate machines that and its rechecks were 76% of the decider's time, and a room took 5 to 6 s.
A repair now moves the levels once, and has no recheck before its final verdict. In the repairs alone a plain room costs the decider 0.27 to 0.31 s instead of 0.38 to 0.44, and a hosted one as much as before. **That change has not run on separate machines.**

## The result

All figures are from `bench/repair_timeline.cpp`, with six planners and no agents. Old and new ran in turn on eight cores of their own, **but the rest of the machine had a load of 55 to 65,** and one case's times vary by up to a factor of two.
The campus is seed 7101, on which we also tuned. *Before* is 1bbe3330, so the planner's gains since then count too. The plants that are 95% full come from the testers' generator, and `large_failures.py --write` gives the other kinds.

| Case | Chains | Settled before, s | Now | 90% of the running before, s | Now | Revoked before | Now | One pass |
|---|---|---|---|---|---|---|---|---|
| Hosted room | 1,270 | 1.55; 1.55; 1.55 | 1.31; 1.07; 1.22 | 1.06; 0.94; 0.83 | 1.09; 0.81; 1.01 | 35; 37; 37 | 23; 23; 24 | 61 |
| Plain passive room | 1,052 | 0.86; 0.78; 0.82 | 0.82; 0.61; 0.93 | 0.80; 0.73; 0.74 | **0.69; 0.54; 0.58** | 0 | 0 | 10 |
| The same, 95% full | 951 | 1.79; 1.65 | **2.47; 2.32** | 1.66; 1.57 | **2.00; 2.24** | 503; 532 | **442**; 348 | 364 |
| Hosted, 95% full | 1,187 | 1.79; 1.78 | **1.76; 1.75** | | | 785; 779 | **1,013; 999,** most for a while | 327 to 383 |
| Hosted, a core switch | 861 | 1.20; 1.21 | 1.55; 1.55 | 0.30; 0.32 | **0.89; 0.96** | 707 | 707 | |
| Two hosted rooms, after the second | 2,020 | 1.36; 1.43 | 1.55; 1.50 | | | 737; 739 | 746; 757 | |
| `room` | 480 | 1.02; 1.11 | 1.27; 1.13 | 0.27; 0.23 | **0.98; 0.42** | 102; 108 | 97; 96 | 97 |
| `halls-67` | 8,981 | 1.28; 1.35 | 1.29; 1.32 | 1.09; 1.21 | 1.20; 1.23 | 0 | 0 | 30 |
| `halls-90` | 10,389 | 1.79; 1.78 | **1.96; 1.65** | 1.62; 1.61 | 1.68; 1.44 | 1,654; 1,653 | 1,286; 1,294 | 1,377 |

A starved leader, at a load of 80 on 24 cores, now loses none of `halls-67`, and takes 6.3 s. On the full hosted plant, a run that went on had readmitted all but 319 chains within 4 s, and one pass lost 327.
Priorities are not always kept as well as by one pass: `halls-90` lost 4 and 5 chains of priority 7 against 1, and the plain full room 20 of priority 8 against 17. One run in eight or so on that plant lost about 90 more, and we did not find out why.

**Live,** `large_failures.py room` has agent switches and a changeover. It settled after 1.54; 1.57; 1.57 s, against 1.26; 1.92 before, and revoked 143; 152; 145 against 126; 155.
Its slowest hundredth runs later, after 1.40 to 1.49 s against 0.52 and 1.07. We take that for repairs that the final solve takes back, but did not trace it.

## Plans made ahead

We tried their best case: the yardstick's pass is made just before the failure, and each chain's place from it is its draft. That takes five lines, and nothing is stale.

| Case | 90% of the running, s | With plans | Settled with plans, s | Revoked with plans | One room's plans, core-seconds |
|---|---|---|---|---|---|
| Hosted room | 0.81 to 1.09 | 0.61; 0.77; 0.52 | 1.55 | 64; 57; 62 | 1.2 |
| Plain passive room, 95% full | 1.93 to 2.24 | 0.49; 0.78; 0.63 | 1.68; 1.55; 1.55 | 334; 342; 342 | 4.2 |
| Hosted, 95% full, one run | | 1.64 | 1.74 | 449 | 9.6 |

**On the plant of the main job they gain 0.3 s, miss the 0.4 s all the same, and lose more chains,** so they are not built. **On a full plant they are what is missing.**
Twenty rooms would cost each controller that may lead up to 24 core-seconds, or 190 on the full hosted plant, and the 40 core switches come on top. That is due again as the plant changes. Followers' cores would need the common list of a pass across the network, and we did not try them.

## What stands in the way

- **A full plant's searches do not fit into the time.** One pass is 4 to 10 core-seconds there, and threads that race for the last room add half as much or more. On the hosted one, 7.4 s are refusals. In those, half of the router's time is a thorough walk of up to 18,000 labels after a quick one has found no server.
- **Refusals now come in their turns,** so a core switch's 707 hold up the 154 chains that have room.
- **The decider takes 0.25 to 0.35 ms for each repair across passive switches,** which alone is the 0.4 s of the aim for a room.
- **In a changeover room keeps opening,** so revocations are planned again until the net takes them.
- The steelworks' outage has no figure from an idle machine. On the busy one it was 0.31 s for one node and 0.40 s for forty. In the repairs alone, those 359 chains ran after 0.10 s, as before.

## What failed

| Attempt | Result |
|---|---|
| Each thread prefers a share of the nodes | No gain on any plant, again. |
| A later pass starts ahead if it has drafts | A core switch's last 22 chains ran after 1.02 s instead of 0.5 s, since their drafts needed the rates of hopeless chains. |
| The net ends the round under way | Passes then went 64 chains at a time, and the full plant took 3.5 s. |
| The ledger leaves levels unsettled from a booking until its chain is published | **It overbooked** in 6 of 64 seeds. An interrupting put reads the ports in between. Levels now wait only within one replayed entry, while a verdict frees grants, and within one repair. |
| Publish each chain once | A repaired chain has four revisions, or five if its verdict is final before it has a place. Clients or agents need each: `displaced`, the new grant, `running`, and the old grant freed. |
