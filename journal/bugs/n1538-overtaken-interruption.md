# N1538: an overtaken interruption said `aborted`, but its spec ran

**Found by.** An independent tester, which is a model.

**How it showed.** A timed change overtook a put with `interrupt`. After a cancel of the timed change, the model of the `aborted` put drove the PLC.

**Cause.** Overtaking cancelled a change that had no way back.

**Fix.** Each overtaken chain leaves such a change with the spec that has the frames, and is listed in `left`. The change is never aborted for that.

**Test.** `Interruption.N1538…`. It was seen to fail without the fix. The simulation's checker follows the new rule, and no longer excuses such an abort.

**A second mend.** The change then said `committed`, though its spec might never have had a frame. It now stays open until the timed change is decided. After an abort of that, its trial goes on. After a commit it says `aborted`, if nothing of it is left.
Both tests of `Overtaken` failed without that.
