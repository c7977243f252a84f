# N2089: a rename lost a state if the timed spec had a stage of the new name

**Found by** an independent tester, which is a model.

**How it showed.** The tracker x was renamed y, while the timed spec had both an x and a y on that camera. The put needed no `interrupt`, and the state began anew.

**Cause.** The ledger names a stage after its closest match in all of the chain's specs, which was the timed y. The test for harm looked only at the spec that ran.

**Fix.** The put is refused with `change_open` if a stage would not get the state of the committed stage that it continues. To give it that state would be no better: at the time it would pass to x.

**Test.** `TimedStates.N2089*`.
