# N228: a link to nothing in a folder pruned the chains behind it

**Found by** an independent tester that is a model. A folder that was linked in had been renamed, and `apply --prune` retired its chains. 0.3.0 has it too.

**Cause.** Such a link is no folder and has no file's ending, so it was passed over.

**Fix.** It is an error, like a folder that cannot be read.

**Test.** `test_a_link_to_nothing_in_a_folder_prunes_no_chain` in `tests/e2e/test_foresight.py`.
