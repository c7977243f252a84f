# N1693: a script that was run again kept the old MTU

**Found by** an independent tester, which is a model. The cluster was healthy, and none of 75 frames arrived.

**Cause.** A tree's interface took its MTU and its map of priorities only when it was made.

**Fix.** Every run sets both.

**Test.** `test_n1693_*` in `tests/networks/test_switch_setup.py` failed before the fix. The map of priorities is untested, since our kernel has no VLANs.
