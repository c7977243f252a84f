# N84: `made_by` listed a stage that never saw the frame

An independent tester that is a model found it. When a join did without an input, the result still named that input's stage.

**Cause.** The list was made from the grant.

**Fix.** A message carries the set of stages that its joins have done without. Parcels cannot gain a field, so it travels in one that is otherwise
unused in a parcel with bytes. An agent of 0.3.0 on the way drops it, and the list is then as before.

**Test.** `Changes.AResultNamesOnlyTheStagesThatItsFrameHasPassed` in `agent_test`.
