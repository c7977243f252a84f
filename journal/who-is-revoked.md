# Who is revoked when room is short

Earmarks have since given way to [repairs that preempt](repairs.md).

## The problem

Sorting displaced chains by priority looked like all that `priority` needed. On the three-switch test plant, with one free
place, it was not. Each case below was first seen on a real cluster.

| Case | What happened | Why |
|---|---|---|
| One node dies with a priority 9 and a priority 0 chain, on different uplinks | Priority 9 was revoked in 4 of 6 runs | Each switch reports its own link, some milliseconds apart. The first report's chains are the only displaced ones, so they take the room. |
| The priority 9 chain fills more than half of its camera's link | Revoked; priority 0 ran | It fits only after the verdict frees its own grant. The other needs no such help, and is placed 0.9 s earlier. |
| The only other node stalls for 300 ms while the repair's stage starts up | Revoked | Only a running grant could sit out a suspicion. |
| The only other node has flapped | Revoked | `held` closed it to everything. |
| A move's target dies before it starts, and the new spec fits only on the old node | Revoked, which freed that node | Only dead grants were reused. |

The seeded simulation saw none of them: a revocation within 2 s keeps the promise, whoever is revoked.

## Options for the first two

| Option | Verdict |
|---|---|
| Wait a tick for the other reports | Adds 10 ms to every outage, and does nothing for the second case. Not built. |
| Let the higher priority take the room back | The other chain is running by then, and nothing takes from a healthy chain. |
| Book room for every waiting chain | Chains of the same priority would then wait for the verdict too, for no gain. Not built. |
| **Earmarks: look for a waiting chain's place only when a lower priority is about to be planned** | Priority 9 ran in 6 of 6 runs. No plan is added where priorities are equal, and nothing is stored. |

Earmarks are on the path of the outage. With every chain on a doubted node foreseen, they took at most 1.1 ms for an edge
node, 2.5 ms for a switch, and 5.6 and 11.6 ms for two areas (the generated steelworks, 524 agents, a busy machine). So a
round now foresees only the 32 highest priorities. That covers any one node of the steelworks.

The other three have a last resort each: a grant that is starting up waits for the verdict as a running one does, and
before a revocation the planner tries once more with held parts open and the chain's own older grants free.

## Six runs were too few

`test_manual.py` failed once in CI, under ASan: priority 8 revoked, priority 1 running. It had passed dozens of times, and
[one lost failure](outside-check.md#what-looked-like-a-finding-or-was-never-explained) had been put down to load. That may
have been this bug. I repeated the scenario on 12 to 16 clusters at once, pinned to few cores, and kept the events of each wrong outcome.

| Real processes: the lower priority won | 595cb9d | 06f9a5f |
|---|---|---|
| A silent node, release build, 6 cores | 51 of 1,291 | 0 of 1,391 |
| The same under ASan, 20 cores | 35 of 449 | 0 of 508 |
| The same under ASan, 6 cores | 9 of 156 | 0 of 195 |
| A skewed clock, 8 cores | 272 of 897 | 0 of 908 |
| A stopped process, 8 cores | 0 of 879 | 0 of 867 |

So it was neither rare nor the sanitizer's doing. Earmarks depend on a node being in doubt, and a node was in doubt only if it
had not been heard since 30 ms after its link fell silent. That takes a living agent for a sound node. The first six trials could
not have shown a rate of 4%.

The simulation now has the scenario (`--contests`), which separated the causes. Each row adds to the one above, on seeds 1 to 10,000.

| Cause | Change | Wrong |
|---|---|---|
| | None | 781 |
| The node's own pulse cleared it. It said that it was mute, but witnesses with a lower index were weighed before that was noted. A witness that was late also dates a silence too early. | A node is in doubt until it misses the link too, or is heard 0.5 s into the silence. | 693 |
| A skewed node is itself the first witness, so the doubt fell on its neighbour. | An agent whose node hears nobody waits until all its links are overdue, at most 0.4 s. Its neighbours do not wait. | 54 |
| The next hearing cleared the node while its verdict on the second link was still being committed. After a standstill, the 0.4 s had also run out at once. | A link is in doubt until the ledger has its verdict. The 0.4 s count ticks. | 8 |
| The higher priority had been tried while the last place was closed by another alarm. It had no earmark then, or one that stayed hopeless. | Such a chain waits with the others, and its place is sought again after a part opens: at most 32 a round, and only before a lower priority is planned. | 0 |

| Not built | Why |
|---|---|
| Doubt both ends of every silent link for a while | A dead edge node's switches would fill the 32 places that are foreseen, and a cut cable would drive chains off two sound nodes. |
| A node that hears nobody accuses all its links as soon as one is overdue | It would override the patience that a stalling neighbour has asked for. |
| A new field in the pulse, for links that are almost overdue | A change of protocol, for what a wait of one tick does. |
| Plan all waiting chains again whenever a part opens | On stalling hosts parts open all the time, and repairs hold up new requests. |

Wrong guesses: the first contests found only 3 in 4,000, and I took the simulated agents to tick in step. They draw their own
phases. The doomed node had room for a third grant, which absorbed the first repair. I had also reasoned that doubts could not
pass while a verdict was under way, and the contests showed it 16 times with steady agents.

A reader of the change, who ran other seeds and added faults of its own, found four more things. 110,000 contests had been clean.

| Finding | Outcome |
|---|---|
| The doubt passed when the one witness lost its controller (1 in 20,000) | A suspect link keeps its unheard ends in doubt. |
| A chain that was starting up on the doomed node, after an earlier repair, was not foreseen | It is now. |
| A chain was revoked for room that was kept for one only in doubt, which then ran on. This was old, but longer doubts widened it. | The last resort takes such room. A sure loss is worse than a possible inversion. |
| A node that can receive but not send echoes one neighbour's complaint, and that clears it. With one starved neighbour, 167 of 1,000 went wrong; under the usual loads, none of 923. | Left. The pulse does not tell an echo from a silence, and until the second neighbour speaks it looks like a link that carries one way. |

### A third round, from outside

With 200,000 more contests clean, [a check with a plant of its own](outside-check.md#the-fifth-check) still found 22 wrong in 1,287 skews. My contests had two
chains, and gave every camera a second link. Each time I widened them until they failed too, and then mended the cause.

| Cause | Change | Contests wrong | Real skews wrong |
|---|---|---|---|
| The skewed node's report puts its sound switches in doubt. A chain whose camera hangs on one cannot avoid it, and the planner then dropped all doubts, so the earmark landed on the doomed node. | The planner drops only the doubts that it must, and keeps those about links longest. | 15 of 30,000, then 0 | 1 of 1,600 |
| A chain that had just got its new grant was foreseen again, for its old one, and so held two places. The next chain found none, and stayed hopeless when the second was let go. Foreseeing chains that are starting had widened this. | A chain with a grant out of doubt is not foreseen. A chain with no place, or a doubtful one, looks again whenever the ledger or the earmarks free anything. That replaced the count of parts that open. | 1 of 20,000, then 0 | 0 of 2,860 |

The wider contests also had 18 in 30,000 where the higher priority's camera or PLC was `unreachable` just then, after a standstill of the agents or with a
controller cut off. It has no way at that moment. Keeping room for it would need plans through closed parts, and would keep a chain waiting that
could run, so that stays, and the contest excuses it.

A second reader then showed a chain revoked beside an empty node. A false alarm had passed over a higher priority that was starting up, its status
did not change, and so its earmark stayed. An earmark now ends with the need. That reader also narrowed the contest's excuse from 0.3 s to 5 ms, since the longer one
hid five of the old code's inversions in 1,000 runs. About 4% of contests have no winner; in those traced no chain had been displaced.

Fresh seeds then gave one wrong in 100,000 (15011151): the doubt passed with the witness's controller, as before, but on a link that had
been failed early. My cure had named only suspect links.

### What it costs

595cb9d took turns with the new code on an idle 32-core machine, three times each: `bench/outage.py works edge:4 link:2 switch:5 area:3 leader:2 --seed 8`.

| Outage, p99 in ms | 595cb9d | 03d7331 |
|---|---|---|
| An edge node (8 to 20 chains in all) | 70; 70; 70 | 80; 80; 80 |
| A link | 100; 110; 110 | 110; 110; 110 |
| A switch | 130; 130; 130 | 130; 130; 140 |
| … chains revoked | 36; 54; 44 | 39; 39; 30 |
| An area | 150; 130; 130 | 130; 120; 130 |
| 8 nodes and the leader | 110; 110; 110 | 110; 120; 110 |

The first row is one period worse each time, though those chains were `running` no later (49 to 50 ms against 50 to 53). With seed 7 and about 50
chains, 595cb9d and 3416755 both gave 90 three times. The agents' cores, sampled for one second, were 0.2 to 0.7 higher in all six pairs, and the
whole runs' processor time was the same within their spread.

## Left as it is

- A new request can take the room in the 0.9 s that a chain waits for its verdict.
- If the only other place is itself suspect or unreachable at the moment of the verdict, the chain is revoked. Waiting for that alarm to
  end would come out of the time that an election needs.
- A round looks again for the places of at most 32 waiting chains, the highest first.
- A cordon is obeyed even where that revokes a chain.

## A failure that is reported late

The second outside check stopped all controllers, failed a node meanwhile, and saw priority 9 revoked beside a repaired priority 5. A repair
was provisional for 2 s from the start of the silence, and those had passed before any controller woke. The two seconds now begin at
most 400 ms before the ledger learns of the failure, which changes nothing while controllers work.
