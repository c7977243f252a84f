# Simulating the whole cluster

Its scenes and its excuses are superseded by [mixed-simulation](mixed-simulation.md).

## Shape

The first question was what to compare replies with. A search for a linearization is slow, and needless when the run can
see the log. So one extra ledger applies each entry at the instant when any member first hands it out. A reply must be
at least as new as that ledger was when the request was made, which is stricter than linearizability and costs one
comparison. That ledger is the product's own code, so capacity is summed again beside it, and the planted bug in the
ledger shows that this matters.

To tell whose request took effect, each spec carries a serial number in its `max_miss`, which changes nothing on a plant
without jitter.

We chose many short runs on a tiny plant over few long ones. Twelve nodes are enough for races, standbys and repairs, a
trace is short enough to read, and a run takes about 50 ms. No function has more than 8% of its profile, so we left it
there.

## What it found

No run broke the order, the capacity or the durability of the ledger. Nearly everything it found was about time and
evidence, and needed two or three faults at once.

| How often | What happened | Fix |
|---|---|---|
| About 1 run in 200 | Plant time stepped back: after all controllers restarted and the leader went by a late reading or by the log, or after a clock step. Frames were lost, and verdicts dated in the future could not be cleared. | A young clock still takes agents' readings, a controller that is ahead wins, and only drift comes down. |
| 1 in 30,000 | A failed node came back while the leader heard no other agent. All the rest looked cut off behind its failed links, and was failed, with its chains revoked. | The links must be accused now. A follower that its leader cannot hear lets its agents go. |
| 1 in 3,000 | Behind a dead switch, each new leader waited a second of its own, and the two seconds passed. | It waits 300 ms for nodes that neighbours have given up. |
| 1 in 3,000, after that fix | An island that alone was heard had the rest of the plant failed. | A silent region with two thirds of the agents stays unreachable. |
| 1 in 40,000 | Time still stepped back, when a paused controller read the agents' greetings late. | Every pulse repeats the agent's time. |
| 3 in 40,000 | A changeover cut a chain short while an older grant of it was draining, and the sink counted the abandoned frames as missed. | Only a grant that drains up to the retire counts as draining. |
| 1 in 50,000 | A leader that kept restarting won each election as a cold start, each time without its evidence, and the two seconds passed. | A quarantined member does not campaign while a majority is out of quarantine. |
| 1 in 40,000 | An out-of-touch agent learned that a link had been narrowed, and charged frames of past slots to the new capacity. A healthy chain lost a cycle. | Past slots keep the capacity that they had. |

## Where the checks were wrong

The two-second check ran once in the first 200 runs. Clients moved or retired nearly every chain before its two seconds
were up, and a clock step had switched the check off in many runs. Only the count of checks showed it. Eight chains that
no client touches, and rarer clock steps, raised it to about one chain in eight runs.

Three kinds of report were the checker's own fault. A refusal repeated for its key may carry a later revision. A
changeover may cut short a grant that was already draining. And an agent that hears no controller runs on with a grant
that the ledger has freed, so a breakdown can cost that chain cycles though the ledger shows nothing on the path.

We expected the bug without a recheck to be hard to reach, since the leader plans again whatever would lose its race.
The eighth seed caught it.

The run of 100,000 seeds was started three times. The first two each met one of the last two bugs above and were stopped
for the fix; the third was clean. Bugs were still turning up at one in 40,000 runs, so rarer ones probably remain.

## A follower that never caught up

One storm in 200,000, seed 10074628 (three controllers, at 42789e2), left a follower behind for good, while it heard its leader every 20 ms.
I first suspected its snapshot, or libraft's count of what was stored. A print of its messages showed 300,000 rounds of the same exchange instead.

The leader numbers its rounds, so that it goes back only once for all the complaints about one batch. The start of a large entry, which travels in pieces,
also began a round. So the complaint about the first entry of a batch was taken for an old one, and only the complaint about the last was heard. That one named an
entry of the follower's dead branch, whose term was low enough to fit, and the leader went back to the same wrong place.

It needs a branch whose term lies between two of the leader's, and a large entry soon after. In production that is a changeover above 256 KiB. The simulation's tiny
pieces made it reachable, and the check for progress after healing caught it: nothing wrong was ever answered. Now only going back, or a snapshot, makes a complaint old.
