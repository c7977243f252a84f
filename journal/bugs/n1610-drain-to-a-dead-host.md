# N1610: a drain handed a protected chain to a host that its status did not list

**Found by** an independent tester, which is a model. The PLC's next host died a few milliseconds before the handover. The status did not call it `exposed`, and the chain was revoked.

**Cause.** During a move, the status listed only what the old path was exposed to. But a death just before the handover is noticed after it.

**Fix.** From the moment that a move has its grant, `exposed` lists the new hosts too.

**Not changed.** The chain is still revoked if that host dies and the only other one is being drained, as it is a moment later. Nothing protects against a device's host, and [a cordoned part takes no grant](k34-only-place-is-cordoned.md).
Taking the old grant back was not tried, since both hosts have been told the instant of the handover by then.

**Test.** `AProtectedChainListsTheHostThatADrainIsTakingItTo` in `tests/simulation/one_switch_test.cpp` failed before the fix.

**Why the chain cannot go back.** The old grant has drained, and the operator has been told so, some 0.8 s before the death is final. A chain that returned then would run on a server that is being switched off.
`AChainStaysOnItsHostIfTheOneThatADrainIsTakingItToDies` is marked as expected to fail.
