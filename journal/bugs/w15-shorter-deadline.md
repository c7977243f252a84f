# W15: the first results after a move to a shorter deadline can be late

**Open.** A review listed it as a weakened promise, and it was K44 before.

**Cause.** Results stay in order. If the old spec's last one takes longer than a period and the new deadline, the new spec's first ones wait for it.

**Why it stays.** No schedule keeps a turn in each period, the order and the deadline together there. Only a refusal would, and programs for release 0.5.0 make such puts. Where the old grant is only slow by choice,
moving it to quicker slots first would help. That takes two moves for one request, and was not built.

**Test.** `ShorterDeadline.W15…`, which is marked.
