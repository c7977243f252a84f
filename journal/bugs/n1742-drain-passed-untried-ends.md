# N1742: a drain cleared untested sources and sinks

**Found by.** A review of the design by a model.

**How it showed.** A chain that was added on a stopped line was drained. Its camera and PLC were no longer `untested`.

**Cause.** A version that had said `running` counted as having passed its ends, but a new chain says that on a stopped line too.

**Fix.** Until the version has given a result, the checklists of its grants decide. A version remembers its unanswered ends for a repair that has to free all of those first. After a result they are carried along as in [N1530](n1530-put-passed-untried-model.md).

**Test.** `Untried.N1742…` and `Skipping.N1742…`. Each was seen to fail without the fix.
