# N1720, open: an edited chain stays revoked after the commit

**Found by** an independent tester, which is a model. A short fault revoked it while the change was open. A put was answered with 200 and admitted nothing. It now gets `change_open`, but the chain still needs a put after the commit.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.
