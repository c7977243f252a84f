# N279: a replaced controller's old machine made the new one lose its leader

**Found by** an independent tester that is a model.

**How it showed.** The old machine booted again with its old options. Its replacement was not ready in about half of all polls.

**Cause.** Nobody dialled the old process, but it dialled the others. They took each message of either process for a restart of the member, and addressed the next to that one.

**Fix.** While a member is heard, another process of it is ignored until it shows that it hears the receiver. One that has really restarted does so after a heartbeat.

**Test.** `ThreeMembers.AMembersFormerMachineThatNobodyDialsDisturbsNobody`.

**Cost.** A restart within 60 ms is noticed up to a heartbeat later. Nothing names the second process.
