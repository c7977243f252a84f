# N279: a replaced controller's old machine made the new one lose its leader

**Found by** an independent tester that is a model.

**How it showed.** The old machine booted again with its old options. Its replacement was not ready in about half of all polls.

**Cause.** Nobody dialled the old process, but it dialled the others. They took each message of either process for a restart of the member, and addressed the next to that one.

**Fix.** While a member is heard, the process that it has displaced is ignored, unless that shows that it hears the receiver.

**Test.** `ThreeMembers.AMembersFormerMachineThatNobodyDialsDisturbsNobody`.

**What failed.** Ignoring every other process in that way also delayed the news of a real restart.

**What is left.** The old process's first message still passes for a restart. Nothing names the second process.

`tests/known/test_open_forecasts.py` shows that, and is expected to fail.
