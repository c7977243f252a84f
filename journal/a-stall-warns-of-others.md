# One host's stall warns of the others'

## The problem

Forty calm agents with 225 chains begin to lose a tenth of their time, in stalls of 20 to 80 ms. That displaced chains 210 to 447 times, all before each host had said that it was [behind](hosts-that-are-behind.md). The aim was under 5%, which is 11.
A host's first long stall looks just like its death, and a real failure on a quiet host must be found as quickly as before.

## Options

| Option | Why or why not |
|---|---|
| Ask the host's kernel whether it still answers | It does for a stopped process, and so passes the script. It does not when a hypervisor stalls the whole machine, which is what the real campus had. |
| A host counts as calm only after some seconds | That passes because the script starts early. It slows each failure after a start, and does nothing for noise that begins later. |
| Call a chain `displaced` later | It only renames the work. |
| **Any calm host that stalls for 15 ms says so at once, and all get more time for 5 s** | A short stall mostly ends before the first long one is reported. A host that is behind says nothing, so one bad machine does not slow the plant for good. |

## What each step gains

Displacements in the first 4 s, on four cores, one run for each seed:

| | Seeds 1, 2, 3 and so on |
|---|---|
| Before | 447, 210, 259 |
| The warning raises the leader's learned wait, to at most 110 ms | 0, 87, 9, 23, 95, 169, 20, 331 |
| In its place: the witness must itself say that the silence is 100 ms old | 0, 6, 0, 0, 0, 45, 0, 0, 0, 15 |
| And a host that has just stalled counts as behind for 270 ms | 0, 44, 0, 0, 0, 40, 0, 0, 0, 0, 0, 0 |

The first try failed because that wait runs on the leader's clock. A witness reported a silence and then stalled itself, so it could not take the report back. And once one suspicion is old enough, all others pass with it.
What was left after the second was a stall at one end of a link followed by one at the other.

## How long the warning lasts

It was 5 s at first. But a load stalls hosts too, so the first failure after one [took 56 ms longer](bugs/n2593-longer-outage-after-a-load.md).

| Option | Why or why not |
|---|---|
| A fixed second | Hosts that are behind no longer warn. So the last calm ones would often stall with no warning in force. |
| Hosts that are behind renew a short one | It needs more words from just the agents that are short of time. Rare stalls of calm hosts would still fall between the warnings. |
| **For 0.5 s more than the surprises have gone on, and at most 5 s** | Chosen. A burst is soon forgotten, and lasting noise gets the whole 5 s. It takes one more date in the evidence. |

Seeds 1 to 12 then displace 32, 44, 0, 0, 138, 0, 0, 0, 0, 0, 0 and 0 of 225 chains, all in the first 5 s. Seed 1 gave 26, 26 and 0 in three more runs.

**The earlier figures had been flattered.** The script starts its stalls 2 s after its cluster, whose own start had armed the 5 s. With the old rule, seed 1 displaced none in three runs. After a calm start of 7 s it displaced 0, 15 and 15.

## What is left

**The first stalls after a calm time.** In seed 1, three hosts stop within 10 ms of each other, and the first is back after 42 ms. Until then, that is just what the failure of several nodes looks like, and the aim is to act on that after 44 ms.
No stall has ended by then in seeds 2 and 5 either. Witnesses could report shorter silences, and those that began at different times could warn. That would not help seed 1, and was not built. So N2305 stays open.

**No judge can meet both aims.** `bench/first_stalls.py` draws the first stalls of 10,000 such runs. In 56%, some silence is 44 ms old before any stall has ended. Heeding silences that began at different times would leave 28%.
In 14% that silence is the only one, which is exactly what one death on a quiet host looks like. Whether a false alarm then displaces over 5% depends only on the host that it hits. The script can pass for every seed only if real failures wait for 90 ms, twice as long as now.

**The cost.** While the warning holds, a real failure is suspect after 100 ms instead of 44 or 58. A large plant whose calm hosts surprise every few seconds always waits so long. Each silence that lasts 100 ms also costs one more heartbeat to all controllers.

## The rules in 0.7.0

A host that is short of processor time can stall its agent for many times as long as it has so far. So an agent adds up how late its ticks are, and for how long the packets on all its links are held up together. It says in its heartbeats that its host
is **behind** once it has lost 60 ms more than 1% of its time (`agent/lost_time.h`). One stall alone is never enough, and the host has caught up after at most 30 s without one.

A host's first long stall looks just like its death, but hosts begin to stall together. So an agent that is not behind tells at once of a tick that is 15 to 250 ms late: a **surprise**. It then counts as behind for 270 ms. The leader waits 100 ms for all hosts, for 0.5 s more than the surprises have gone on, and for at most 5 s after the last.
