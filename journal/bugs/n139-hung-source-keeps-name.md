# N139: a hung source kept its name from its spare

**Found by** an independent tester that is a model, on 0.3.0. The spare never took over if the first process hung before it had read its welcome, or ran as another user.

**Cause.** Only a process with a turn could hang, and one that is not ready gets none. The user was checked before the hang.

**Fix.** A source or sink that has not answered its welcome for a second gives way too. A hung one gives way to any user who may attach. The spare gets new memory, so it sees none of the other's frames.

**Tests.** `Spares.OneThatNeverFinishesAttachingGivesWay` and `Spares.AHungOneGivesWayToAnotherUser`, which needs root.
