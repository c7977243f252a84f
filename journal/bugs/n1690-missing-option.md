# N1690: the guide to rollouts named an option that `apply` lacks

**Found by** an independent tester, which is a model. It was `--dry-run`.

**Cause.** A slip.

**Fix.** The guide names `plan`.

**Test.** None, since only a sentence changed.
