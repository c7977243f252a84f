# N1042: a machine that comes back brings an old state

Mended. Found by [a check from outside](../checking-real-frames.md).

**Symptom.** A spare machine had served the sink for a while. When the first came back, the count jumped to where that one had stopped, with no `state_reset`.

**Cause.** Nothing told a keeper that the chain had run without it.

**Fix.** The ledger notes the newest grant that has brought a result. A keeper that has never had that grant forgets its states.

That did not see two swaps that were both so quick that the chain kept its grant, nor a restore (W14). An independent tester, which is a model, showed both.
Now a keeper that takes over has the ledger record its claim, and saved states count only with the ledger's claim and epoch. See [the rules for states](../state-rules.md).

**Test.** `test_a_spare_machine_goes_on_with_the_state_and_so_does_the_first_when_it_comes_back`, `Descent.N1042*` and `Descent.W14*`.

**Cost.** One log entry for each chain whose keeper is replaced. The chain gives no result until that is committed.
