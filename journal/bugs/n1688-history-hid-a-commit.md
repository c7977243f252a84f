# N1688: a chain's history hid the changes of several chains

**Found by.** An independent tester, which is a model.

**How it showed.** `history CHAIN` had no line for an operator's commit of untried models, unless the change had only that chain.

**Cause.** A change's entry names a chain only if there is just one.

**Fix.** The entry of a put or a retire now notes its change. A chain's history has the entries of those changes, and of the remembered ones that name it.

**Test.** `Changeover.N1688…`. It was seen to fail without the fix.
