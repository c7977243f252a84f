# N1628: `what-if` names other chains than a failure revokes

**Open.**

**Found by** an independent tester, which is a model.

**It shows** on a full passive plant with 21 chains, when the largest server fails, which also hosts both devices.

**Cause,** not traced. The real failure displaces the chains at two moments, 13 ms apart, and a rehearsal at one. The real outcome itself differed from run to run, so no single list can be right. The forecast would have to name all chains that compete for the room. No fix was tried.

**Test.** `proof/what_if_names_other_chains.py` in `tests/known/finds`.
