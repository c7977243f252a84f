# N125: an open page kept what a restore had undone

**Found by** an independent tester that is a model, on 0.3.0. It said "Switched at" of a chain that did not exist, and 380,025,812,054,197 revisions a
second.

**Cause.** It remembered changeovers and revisions across a change of `epoch`.

**Fix.** Both are forgotten then.

**Test.** `tests/e2e/test_page_restore.py`, in a browser. It fails on 0.3.0.
