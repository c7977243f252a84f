# N325, N343: the rule about a drained first switch refused too much, and too little

**Found by** an independent tester that is a model, in the retest of [N289](n289-drains-and-new-clusters.md) and [N320](n320-node-named-like-an-option.md). N343 came with N289's fix, and was never released.

| How it showed | Cause | Fix |
|---|---|---|
| N343: a failed trial left a line retired, while the drain of its camera's first switch was stuck on it. | The rule took the controllers' undo for a new chain. | An undo is not asked. |
| A second, unchanged `apply --at` was refused. | Only the ends of the present spec counted as the chain's own. | Those of its timed change do too. |
| A `readmit` chain came back onto the drained switch. | Only requests were asked. | Repairs and healing ask too, and it comes back after `uncordon`. |
| `capacity` counted chains that `plan` refuses. | The same. | It asks too. |
| `up` failed for a node named `--listen`. | A value was refused if the same word stood anywhere on the command line. | One that is given with `=` is never refused. |

The rule is now in `ledger/drained_hosts.h`.

**Tests.** `DrainedHome.*` in `repair_test`, `test_two_cables.test_capacity_counts_no_chain_on_a_drained_first_switch` and `test_up_down.test_a_node_may_be_named_like_one_of_its_agents_options`.

The simulation no longer expects a `readmit` chain back while that switch is drained.

**Cost.** An undo can bring a chain back to a switch that was called drained during the trial.
An undo *file* is an ordinary request, so it is still refused until `uncordon`, as it is for a camera with one cable.
