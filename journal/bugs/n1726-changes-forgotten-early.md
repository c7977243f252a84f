# N1726, open: ended changes are forgotten early

**Found by** an independent tester, which is a model. After 42 changes of 500 chains, 40 are listed, and a cancel's retry gets 404. `kMostNamed` bounds the chains that ended changes name. Nothing has been tried.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.
