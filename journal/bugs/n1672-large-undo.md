# N1672: an undo file over 64 MiB could not be applied

**Found by** an independent tester, which is a model. It had two specs and the grants for each of 8,200 chains.

**Cause.** The file was read as one tree, and sent as one body.

**Fix.** Our own files are read item by item. In a large call a revision takes the place of each expected spec, and if need be the grants stay behind. Beyond 64 MiB of old specs the undo goes one by one, and says so. An `apply` whose undo would pass 256 MiB is refused before it changes anything.

**Test.** `test_n1672_*` in `tests/e2e/test_undo_files.py` failed before the fix.
