# N266: `plant --make-room` moved no chain off a cordoned part

**Found by** an independent tester that is a model. Release 0.3.0 has it too.

**How it showed.** After `cordon`, a change of the plant without that node was refused beside two idle nodes, with the advice to use `--make-room`.

**Cause.** The ledger moved only a chain whose present parts take new grants, and that lacks nothing. That suits `rebalance`, which should leave a cordoned part alone.

**Fix.** A change of the plant may also move a chain that is on cordoned parts, or lacks its protection or some ends. The other planners of moves keep the old rule.

**Test.** `PlantChange.MovesAChainOffACordonedNodeThatIsToGo`.

**The rest, in 0.5.0.** A chain with a timed change, or whose source's or sink's program was off, still made the change refuse. Both followed from the old life cycle: a move replaced all of a chain's grants
with those of one spec, and an idle chain's new grant could not start. Now a `Move` names its version, so the present spec and the timed one move separately, and a migration waits for no frame that is not coming.
The tests are `test_a_change_of_the_plant_moves_what_is_set_for_a_time` in `tests/e2e/test_timed.py`, and `test_a_change_of_the_plant_moves_a_chain_whose_cameras_program_is_off` in `tests/e2e/test_changes.py`.
A chain in an open immediate change is still not moved. It is named, and `drain` moves it.
