# U9: a cancelled model answered after `aborted`

**Found by** trying the life cycle as a user.

**How it showed.** The PLC got results of the cancelled model after `cancel` had returned.

**Cause.** The source confirms the abort after its last turn for that model, but that frame is released up to a period later, and has its deadline then.

**Fix.** A change stays `aborting` until the last result of its attached specs is due. A change that never had the frames does not wait.

**Test.** `Coincidences.U9…`. It failed with each of its eight seeds without the fix.

**Cost.** `cancel` takes a period and a deadline longer. Five tests that looked for `aborted` at the very confirmation now let that time pass first.
