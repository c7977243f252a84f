# A late answer brings no more packets

## The problem

On separate machines, 3,140 agents that started together all became healthy, and then lost their controllers again without end (N2765). No thread was full. A controller's machine could pass 45,000 to 100,000 packets a second each way, and beyond that it queued them, for up to 3.5 s.

[The earlier cure](heartbeats-under-load.md) had bounded the *bytes* that a late controller gets, and its threads' work. Nobody had counted packets. Lateness multiplied those in four ways:

| When an answer was late | It cost |
|---|---|
| After 30 ms the [postcard](beats-by-postcard.md) went again on the stream. Later beats went there too, each beside an empty postcard. | Five packets for a beat, in place of two |
| After 200 ms the agent asked every other controller at each beat, and moved to the first that made an offer. So did one that waited to return to its favourite. | Up to seven times the questions to those, and a subscription with a table |
| A follower whose pings were late withdrew its offer, so all agents went to the leader. Its network then stayed full, and the pings late. | Twice a follower's load, on one machine |
| [Counts were asked for again](bugs/n2980-all-agents-asked-again.md). | |

## On one machine

The kernel here has no `netem`, and we doubted that a queue of its own would do: TCP does not send again what it can still see in one. So `bench/scale/narrows.cpp` takes the packets of each controller's port out through a tun device, and puts them back at a fixed rate.

```sh
bench/scale/agents.py /tmp/slow --edge-nodes 750 --narrows 24000:2000:0 up stay:8 pause:2 sleep:5 stay:15
```

That is 986 light agents with no chain, whose followers need about 14,000 packets a second at rest, both ways together. It collapsed at the first try.

## What each change gains

Changes of controller in the 10 s after a pause of 2 s, and in brackets the most parts that were not healthy. One run each. Each row includes those above it.

| Packets a second, and the longest queue | 24,000 and 2 s | 24,000 and 20 ms, so it loses them | 18,000 and 2 s |
|---|---|---|---|
| Before | 972 (1,119) | 3,574 (5) | |
| A postcard waits for twice as long as replies have lately taken | 1,136 (2) | 4,292 (1) | |
| Agents keep away from crowded controllers | 387 (0) | 371 (0) | |
| They ask a better one only just before they return to it | 987 (0) | 588 (0) | 998 (2,401) |
| Every other beat is left out while replies take longer than a beat | 1,290 (12) | | 829 (0) |

The moves scatter widely, since one withdrawn offer moves 500 agents and they all come back. Only the first, second and last changes are shown to gain. The third stays, since it plainly sends less.

| Three new seeds, in turn: 24,000 and 2 s, from 5 to 20 s after the pause | Before | Now |
|---|---|---|
| The most parts that were not healthy | 2,404; 2,404; 2,381, nearly all | 0; 0; 0 |
| Dials | 3,873; 4,994; 7,038 | 0; 0; 0 |
| The longest wait in a queue, ms | 1,691; 1,999; 1,500 | 145; 210; 81 |
| Changes of controller | 1,182; 819; 742, and for long none had any | 1,114; 1,181; 421 |

With 20% of all packets lost at random and no queue, the changes of controller fell from 3,948 to 778, and the unwell parts from 22 to 1, in one run each.
[On the separate machines](where-the-time-goes.md), three of three starts then stayed healthy.

## What we turned down, or got wrong

- **We first took the postcards for the whole loop.** Their cure alone made the moves no fewer: the agents now lived long enough to make them.
- **Staying with a controller whenever it still answers.** A follower that is cut off from the leader answers promptly too, and the two seconds have no room for that wait. So it is the *other* controller's lateness that counts.
- **A longer stay,** of 1 to 2 s in place of 0.3 to 0.6. It nearly halved the moves at 18,000 packets a second, in one run, but a dead controller on a lossy network would cost as much more.
- **One late answer as the sign of a crowd.** Every pause of a controller would then have slowed the next failover.
- **Asking the session to count its beats in flight.** Answers without an offer have no echo, and postcards get lost. The postcard's number is now its time, so the connection knows the round trip for nothing.

## The simulation

Its network took no time for packets. Now it can, and `SlowNetwork.N2765*` plays postcards on it by the product's own rules, with 46 agents. The network has 80% of what they need for 2 s, and then 180%.
It drains. With a planted bug that repeats each postcard after 30 ms, its queue is 15 to 20 s long after 5 s, and grows. **It does not find the second loop:** without the rule on crowds, the simulated agents still settled.

## What is left

- With less than about twice the need, some agents keep moving between controllers, although they stay healthy. Such a network can barely carry all agents to one follower anyway.
- A follower whose machine is starved still withdraws its offer, and its agents leave together.
- A heartbeat with news is sent whole. On the hosted campus on separate machines those had 2.4 kB, probably most of it for stretches whose devices answered no pings. And one ailing program makes the judge review all, which took 0.2 of its 0.6 cores there.

## The rules in 0.7.0

- **Patience** (`net/postcard.h`) is twice the last round trip, and from 30 ms to 1 s. It falls by at most a quarter at each reply. An overdue postcard is repeated once, and then its question goes on the stream.
- **A beat is left out** if the last one is neither answered nor overdue, and less than 150 ms old.
- **A controller is crowded** (`agent/promptness.h`) if two of its last eight answers took 20 ms more than its quickest. An agent asks it only every 0.7 s, and does not turn to it until its own has been of no use for 0.3 to 0.6 s.
