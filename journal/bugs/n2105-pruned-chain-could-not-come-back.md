# N2105: a failed interruption could not give a pruned chain its room back

**Found by** an independent tester, which is a model.

**How it showed.** `apply --atomic --interrupt --prune` moved a chain into a pruned one's room, with a model that failed. Both the command and its undo file were then refused with `no_room`, for the room of that very spec.

**Cause.** The moved chain still had its old grants, so its way back needed no plan. Only a put that gets new grants offered its chain's room to the rest of a changeover.

**Fix.** Such a put with `interrupt` offers the room of the spec that it leaves, if the changeover does not fit otherwise.

**Test.** `Changes.N2105…` in `tests/changes/outcomes_test.cpp` failed without the fix.

**Cost.** The failed spec's last frames are cut off, as in any interruption.
