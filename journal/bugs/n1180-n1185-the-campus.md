# N1180 to N1185: what the campus showed

All were found by [running the target](../the-target-live.md), which has the figures.

**N1180, mended: each new leader of a passive campus resigned.** Choosing the probes takes 0.6 s there. A leader did that at its first ruling, between two entries, and was taken for stuck.
Now every controller does it while it takes the plant in, where computing counts as progress. The fault shows only by the clock, so it has no test: `bench/scale/agents.py` prints the term.
The time itself stays, as part of [N715](n715-a-plant-change-builds-all-anew.md). Four fifths of it go to `add_distant_witness`.

**N1181, mended: a passive campus had one planner for repairs.** The pool reckoned with slots on every link, but a paced link has none. The test is `Pool.OnlyLinksWithSlotsMakeItsLanesNarrower`.

**N1182, open: a room of a passive campus still takes 2.2 s.** Its 1,140 chains need about 4.5 s of searching, mostly in `Router::find_hosts`. With four planners, the first had twice the work of each other one.
[Later changes](../passive-campus-live.md) brought it to 1.7 to 2.1 s.

**N1183, mended: protected chains on passive switches passed their `gap_us`.** In one of the two runs of `bench/zone_outage.py` that ended, 210 of 245 did, with the controllers stopped.
They lost 13,610 cycles as `lost` and 12,357 as `host_lag`, on an idle host. So some of the 20 agent processes, with about 85 machines each, fell behind. One had all edge nodes, and sent each relayed report over all its ways.
The test is `CutOffAgent.TellsANeighbourOfASilenceOverOnlyAFewOfTheLinksThatWork`.

**N1184, mended: `up` could not carry a passive campus.** A device on a passive switch has an agent of its own unless it names a host, so 16 processes stand for 20,000 machines and all their keep-alives.
On a busy host they fell behind, and one then spent 41% of its time in `LinkMonitor::may_be_deaf`, which walks all of the process's ports for each defect.
The leader logged two million verdicts in six minutes, and revoked 476 chains, though nothing had failed.
The first process had all edge nodes. [Now they are shared out](../passive-campus-live.md), and the test is `Grouping.OnPassiveSwitchesEachAgentHasItsShareOfTheEdgeNodes`.

**N1185, mended: `replay` understated a failure.** A repaired chain can lose its new place to a more urgent chain of the same failure. `replay` called that a false alarm, and left it out of the fault's revoked chains and its slowest time.
Now it counts for the fault if the fault had hit the chain, and the status names one of the fault's parts. The test is `Report.AChainThatGivesUpItsNewPlaceCountsForTheFaultButAHealthyOneNever`.
