# One chain's `queue_us` closed a port that had room (N2201, N2202, N2207)

**Found by** testers that are models, on plants with hosted devices.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| N2201. Eight control loops fitted an idle link of 10 Gbit/s if the tight one came last, and four if it came first. | Each segment fixed a time for each port while that port was empty, and the shortest bound all later chains. | A segment states one total, and each port's delay follows its load ([port levels](../port-levels.md)). | `test_passive_switches.Allowances.test_n2201_a_tight_loop_closes_no_idle_link` |
| N2202. A server of 10 Gbit/s held five tiny chains if its link had the `other_bytes` that `export --linux` asks for. | The planner's guess at a port's future queue left out `other_bytes`, so it allowed just what the port needed then. | Headroom comes on top of `other_bytes`. | `test_passive_switches.Allowances.test_n2202_a_card_with_many_foreign_bytes_takes_many_chains` |
| N2207. With the new rule, 19 of 61 chains with lax deadlines fitted a trunk of 100 Mbit/s. It was in no release. | Headroom was a constant time and three frames, whatever the deadline left. | Spare time also buys a frame for each like chain. | `test_passive_switches.Allowances.test_n2207_chains_with_time_to_spare_close_no_slow_trunk` |
