# One repair policy, and a net that loses no chain

**The problem.** [The mode for crowds](crowds.md) kept the two seconds by revoking chains that had room (N2540). A starved leader revoked 6,465 of 8,981, and a campus that is 95% full lost up to 90% more than one pass by priority.
It searched with a quarter of the effort, so none of its "no"s was worth anything. Each refused chain was searched again at every verdict, and the fixed end could not tell a chain without a place from one without a search.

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

## What failed

| Attempt | Result |
|---|---|
| Each thread prefers a share of the nodes | No gain on any plant, again. |
| A later pass starts ahead if it has drafts | A core switch's last 22 chains ran after 1.02 s instead of 0.5 s, since their drafts needed the rates of hopeless chains. |
| The net ends the round under way | Passes then went 64 chains at a time, and the full plant took 3.5 s. |
| The ledger leaves levels unsettled from a booking until its chain is published | **It overbooked** in 6 of 64 seeds. An interrupting put reads the ports in between. Levels now wait only within one replayed entry, and while a verdict frees grants. |
| Publish each chain once | A repaired chain has four revisions, or five if its verdict is final before it has a place. Clients or agents need each: `displaced`, the new grant, `running`, and the old grant freed. |
