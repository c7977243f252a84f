# N1528: a timed spec was committed with no trial

**Found by.** An independent tester, which is a model.

**How it showed.** A timed change kept a chain's model. A put then replaced that model, which had broken. At its time the change switched back to it untried.

**Cause.** A checklist was made once, against the version that was committed when the grant was booked.

**Fix.** The timed version's checklists are made anew whenever the committed version is replaced.

**Test.** `Evidence.N1528…`. It was seen to fail without the fix.
