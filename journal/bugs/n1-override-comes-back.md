# N1: the override of `recover` came back

**Found by** an independent tester that is a model.

**How it showed.** After a `recover`, the recovered controller came back from a copy of its directory, or with the head of its last log file
bad. With one empty peer it won an election, and confirmed chains were gone. The one controller that had them aborted.

**Cause.** The right to start with a bare majority was a bit in the log, cleared by a later record. Every state of the directory from before
that record had it, and only taking office cleared it.

**Fix.** The bit counts only beside the file `founding`, which names its own inode and birth time and the machine's boot id. The file is emptied
and removed before the first entry can be committed, and when damage is found. A member that hears of a leader or a later term drops the right
too. A member whose committed log is contradicted says which directory to keep, and no longer aborts.

**Tests.** `NewHistory.*Override*` and its neighbours, `Epochs.AnOverrideEndsWhenItsMemberHearsThatItWasUsed`, and
`test_ways_back.test_a_copy_of_a_recovered_directory_waits_for_every_controller`.

**Not chosen.** Naming the members that must vote is safe against every kind of copy. But `recover` cannot know who is missing, so the manual's
command would have needed a new option. Left open by that: a file system that is rolled back in place, while its machine runs, to the moment
between `recover` and the first start; and a directory that is moved aside then, while a copy of it runs in its place.

**Cost.** After a reboot or a copy between `recover` and the start, `recover` must be run again. So must one that 0.3.0 made and never started.

## The rest, in 0.6.0

Nothing on the directory's own file system can tell that it was rolled back. But the right lasts only for one boot, so the machine's memory can. Whoever ends a founding, also in a copy,
now leaves an empty file in `/dev/shm` that is named after it, and a founding with such a file gives no right. That covers both cases above.

**Test.** `NewHistory.N1NorHasTheOriginalOnceACopyHasRunInItsPlace`.

**Left.** The original keeps the right if its copy ran on another machine, or in a container with its own `/dev/shm`, until its machine restarts or it hears a member that has moved on.
`NewHistory.N1NorOnceItsCopyHasRunOnAnotherMachine` is expected to fail.

**That cannot be fixed within the manual's steps.** For the harm, a second controller must also have lost its disk, and the third must be out of reach. The two that run then have the very bytes, in the very boot, that they would have at step 4 of `recover`, where they must start.
No rule can tell the two scenes apart.

**A wrong guess.** I had thought that naming the voters would end it. It does not, since the named voter can be the one that has lost its disk. It would take a random name for each empty directory, which the operator carries to `recover` by hand.
The documented steps would then stop working, and all that for three faults at once. So it was not built.
