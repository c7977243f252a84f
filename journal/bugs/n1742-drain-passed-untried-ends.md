# N1742: a drain cleared untested sources and sinks

**Found by.** A review of the design by a model.

**How it showed.** A chain that was added on a stopped line was drained. Its camera and PLC were no longer `untested`.

**Cause.** A version that had said `running` counted as having passed its ends, but a new chain says that on a stopped line too.

**Fix.** Until the version has given a result, the checklists of its grants decide. Only once all of those are lost does `has_run` stand in, so a repair that has to free them first can still clear these two entries. Stages are not affected.

**Test.** `Untried.N1742…`. It was seen to fail without the fix.
