# The fourth check from outside

Everything was run together, from the manual alone, with [the merged checker](one-checker.md): protection, loading, timed changes, making room, batches, graphs,
real programs and, at the end, healing. Unlike [the third check's](outside-check-3.md) harness, this one is `tests/faults/real_faults.py`, and CI runs it.
[open-problems](open-problems.md) has what is still open. [repeated-real-faults](repeated-real-faults.md) went on from here.

## What was run

The plants are those of `works.py`, always with TLS, and full: most puts are refused. `mill` has four attached lines and three attached graphs, all batched, among simulated
chains. Its clients change those about once a second, and every thirteenth spec is one on which all stages fail. The host had a load of 35 to 80 on 32 cores.

| Where | Runs |
|---|---|
| One machine, while the faults below were being mended | About 40 runs of one to three minutes, on a ring, a daisy chain, a tree and `mill`; and 16 of `campaign.py` |
| An upgrade from 0.2.0, one process every 4 s under load | Three each on the ring and on `mill`. Agents were not drained first. |
| 14 virtual machines with an MTU of 1,500, on c03c366 | `mill` for 252 s and the ring for 135 s. There were 15 losses of power, six of them of all controllers at once, and 12 partitions. |
| **The repeat, on 5db0b94** | Seven runs of `real_faults.py`, two of them upgrades, and three of `campaign.py`: 311 faults, 94,656 requests and 33,195 revisions |
| Once more, on 77709fa | Three runs with 91 faults, and CI's own |

## Each promise

The counts are the repeat's.

| Promise | How it was tested | Result |
|---|---|---|
| 1. Admitted is saved | Every answer against the streams, and every revision against a request. 256 puts were answered only on a retry. | Held in every run, also through the losses of power. |
| 2. No overbooking | Every revision booked again, 10,951 of them with seats and 10,117 with fallbacks. `verify` on 250 ledgers. | Held. Release 0.2.0 can let two messages of a chain share a slot. In one trial such a ledger passed `verify` 2 s after the upgrade. |
| 3. One order | A point in the one order for every call; all streams alike; 15,343 requests found once in `history`. | Held. |
| 4. In doubt, never grant | No grant without a quorum, nor on 74 failed parts and bad links. 1,323 readings of plant time through steps of clocks. | Held. |
| 5. On time | Each sink's counts, about twice a second. | 6 of 2,833,286 cycles on healthy paths were late. Of 23,104 real results on them 2 missed, each during a stall of 15 ms or more on its path. |
| 6. Two seconds | 669 repairs timed from the fault. 1,038 displacements and 349 revocations traced to a fault, and 348 searched for a thief. | The longest took 1.18 s, and 1.14 s on separate machines. No room was stolen. See below for false alarms and for healing. |
| 7. Protected | Every status against the topology, and 175 gaps against `gap_us`. | Held for lines. **Broken for graphs**, as below. |
| 8. Every frame | 34,105 turns of sources, 65,458 of stages, and 54,531 frames followed to a sink. 114 timed switches and 15 bad specs. 695,664 pairs of counts. | Held in the repeat, after the fixes below. |
| 9. No request stops the cluster | No process may die by itself. 523 tokens were revoked with a stream open, and then tried at every controller. | Held, after one fix. |

## What broke

| Promise | Fault | State |
|---|---|---|
| 7 | **Healing gives a whole graph the grants that it had without an end**, as its second copy and its fallbacks. The status says that it is protected. One failure then cost a sink 464 cycles, where `gap_us` allowed 4. | Open on 77709fa: four graphs in three runs of the ring |
| 7 | A graph drops its fallback for a link when one for a node lists that link too. For a second its status says protected, and `verify` says not. | Once, on 77709fa, in CI's run |
| 7 | A graph that ran on a fallback did not list one of that fallback's links as exposed. | Once, on 5db0b94; not traced |
| | A timed change was made 20 s late. It was asked for 0.37 s after two controllers' wall clocks, which had been 20 s behind, were set right. | [Mended](coming-to-rest.md#a-timed-change-that-was-20-s-late) |
| 9 | **`GET /v1/cluster` aborted every controller that was asked**, while an attached graph ran without a camera. It took 40 s of the first run to find. | Mended |
| 7 | An edge node's agent that was restarted at once cost 3 or 4 cycles, where `gap_us` allowed 0 or 1. That was 6 of 40 gaps. | Not seen again in over 20 restarts |
| 7 | A graph kept a fallback across a dead part, and its status counted on it. | Mended |
| 7 | For 80 ms after a move, `gap_us` was above `survival_us` with no `protection_missing`. | Mended on 77709fa |
| 8 | **A join got frames of two instances in one turn**, after a camera's agent woke with an old table. | Mended |
| 8 | After a move to another phase and a fault at the source, the sink told of instances in the old phase, and not of those that were sent. | Mended |
| 8 | The sink skipped one period, soon after a spec was taken back. | Not seen again |
| 8 | The first frame of a readmitted graph was never told. | Not seen again |
| 8 | A bad spec was never taken back, when the graph lost a sink during the trial. | Not seen again |
| | A revoked chain went back to its old grant 3 s before its twin of a higher priority. | Mended on 77709fa |

## Where the product and the promises' words differ

- Healing moves chains aside, even if the failure did not touch them: 51 moved aside in two minutes on the full ring. None lost a cycle, and `history` had a reason for each. Promise 6 says that
  healthy chains keep their grants.
- A timed change is made even if it is not ready. With all agents cut off from the controllers, that cost a chain on a healthy path 21 cycles or more. The manual says so, and the rule allows it.
- A graph that loses an end may get a new grant on a drained node that it is on already. One kept its dead branch's slots for the whole fault, and only its status said `without`.

## False alarms that no stall explains

- On the virtual machines one link was silent both ways for 0.47 s, and again a second later, with no fault planned. Five chains were displaced, and three lost 8 or 9 cycles. Both agents
  kept talking to the controllers. The machines' tunnels are the likely cause, but that was not shown.
- Twice in the repeat a link was reported during a faint fault, once at its very start. Such a fault loses 1% or adds 28 ms, which leaves 6 ms of the 44. It passes through
  a relay in Python, whose own stalls are not measured. CI does not play those scenes.

## Where the checker was wrong

Each of these was first reported as a violation.

| It took | But |
|---|---|
| Revisions to be made when a stream told them | At a load of 60 the recorder read its streams 5 s late, and 70 violations followed. Any answer now dates the revisions up to its own, and 3 real ones remained. |
| A miss to be counted 1.2 s after its release | It is counted after its deadline, which is up to 1.3 s on `mill`. |
| A waiting chain's `spec` to be in force | A revoked chain with a timed put shows the next one, and the old one again after a cancel. |
| Every turn to be owed a result | An agent that wakes may give a turn for a chain that ended seconds ago. |
| Promise 8 to hold during an upgrade | Release 0.2.0 gave two turns in a period 50 times in one run. Until the last agent is upgraded, only payloads and their order are judged. |

In one upgrade a chain was moved with no cause that the checker knows, while every process still ran 0.2.0.

## The simulation's oracle, read again

Seven of its excuses were looser than the promises. A timed retire excused every frame from when it was set, and a revocation the half second before it. One cause could stand for two frames.
A stepped clock, a busy agent or a killed sink switched rules off for the whole run. A cut of the management network excused a running chain's displacement, and an exposed upcoming
grant took away the present one's protection. A trial's cycles needed to be in no count. Most [are limited now](changed-tests.md). These remain:

- A step of a controller's clock still drops promise 8 and the counts for the whole run, and for every chain.
- A trial that is cut short raises only the upper bound of the count.
- A move to a shorter deadline may make its first results late. The manual says so, though a move is to lose no cycle.
- New since then: a source that is out of touch may make a change that was cancelled, and two cameras' frames may stand for each other. Both are limited to the chain and to that time,
  and neither follows from promise 8's words.

## Not tested

- The real faults have not run under the sanitizers. They ran on two cores shared with other work, where stalls reached 93 ms.
- `--plant site` ran once, with 19,471 chains. Its recorder was up to 20 s behind, so the timed rules say nothing there: they reported 52 cases, of which stalls explain 42. The other rules held.
- A waiting chain was probed for free room only once in the repeat, since the clients free so much at the end that nearly all get it.
- Healing and the last fixes did not run on separate machines. Nor did the C header, large frames or several processes for one program run at all.
- `from_release.py` was moved, and not run against release 0.1.0 again.
