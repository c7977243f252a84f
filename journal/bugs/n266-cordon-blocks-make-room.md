# N266: `plant --make-room` moved no chain off a cordoned part

**Found by** an independent tester that is a model. Release 0.3.0 has it too.

**How it showed.** After `cordon`, a change of the plant without that node was refused beside two idle nodes, with the advice to use `--make-room`.

**Cause.** The ledger moved only a chain whose present parts take new grants, and that lacks nothing. That suits `rebalance`, which should leave a cordoned part alone.

**Fix.** A change of the plant may also move a chain that is on cordoned parts, or lacks its protection or some ends. The other planners of moves keep the old rule.

**Test.** `PlantChange.MovesAChainOffACordonedNodeThatIsToGo`.

**What is left.** A chain with a timed change, or whose source's or sink's program is off, still makes the change refuse. It is named, and `drain` moves it.
`tests/known/test_open_tools.py` shows the first. No fix was tried. From reading: a move replaces all of a chain's grants with those of one spec, so a timed change would need a new kind of move.
And an idle chain's new grant cannot start, so its old one would stay on the part (N242).
