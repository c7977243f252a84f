# W15: the first results after a move to a shorter deadline can be late

**Open.** A review listed it as a weakened promise, and it was K44 before.

**Cause.** Results stay in order. If the old spec's last one takes longer than a period and the new deadline, the new spec's first ones wait for it.

**No schedule can mend it.** In the test, the old spec's three stages take 45 ms together, and the new deadline is 15 ms. With its period of 20 ms, the old spec's last result cannot exist when the new one's first is due.
That first result then comes out of order, or late, or its turn is left out, and each breaks promise 8 or 5. Only a refusal keeps all, and programs for release 0.5.0 make such puts, for which `apply` says how many results will be late.

Where the old grant is only slow by choice, moving it to quicker slots first would help. That takes two moves for one request, and was not built.

**Test.** `ShorterDeadline.W15…`, which is marked.
