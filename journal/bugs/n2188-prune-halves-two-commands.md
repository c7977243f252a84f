# N2188: today's prune halved a replacement that two commands had set

**Found by** an independent tester, which is a model.

**How it showed.** `apply --at` and `retire --at` set a replacement for one time. The usual job then applied today's folder with `--prune`, and retired the waiting chain. The timed retire stayed, so the line had no chain from then on.

**Cause.** [N1659](n1659-prune-halves-timed-change.md)'s rule looked at each request of that time by itself.

**Fix.** A waiting chain is also spared while any chain that `-l` picks has something set for the same time. Other lines' changes for that time still do not count.

**Test.** `test_n2188_*` in `tests/e2e/test_pruning.py`.
