# K20, K28: what a timed change says, and one that is not ready

**Found by** outside checks of 0.3.0.

**In 0.5.0** a revoked chain says `revoked` until its timed put begins, and lists that put's room under `reserved`. A timed change that is not armed a second before its time is aborted.
Both have a test in `tests/e2e/test_timed_faults.py`. What is left of K28 is the last case below, a start that cannot be reported. The rest of this page is the reasoning of 0.4.0.

**K20.** A revoked chain whose timed put has a place is `revoked` for one revision, and then `admitted` with the revocation's reason. A client that polls never sees `revoked`.
The status could go on saying `revoked`, but the contract lets such a chain hold no grant, and every grant that holds room must be listed. So the fix needs a rule for upcoming grants in the contract,
and with it in `verify`, the filters, the counts and `apply`.

**K28.** The sources switch by themselves, and the old spec must not run past the instant. If an agent of the new path has not heard of it, cycles are lost, and no fix can keep both rules.
Such a chain is moved if there is another place. Otherwise it stays `displaced` until that agent is back, since revoking it was [N195](n195-stranded-timed-change-revoked.md).
It could be revoked soundly where all its sources are in touch and have their programs, because they would have reported a start. That trades an outage that ends by itself for one that does not.
So does a new chain, or one on its fallback, whose start cannot be reported. Two tests of `OpenRepairs` in `repair_test` show that.

**K28 in 0.5.0.** A timed change that is not ready is no longer made. A chain that has yet to run, and waits only for unreachable agents, now stays `admitted` and names them in `unconfirmed`.
Nobody can know whether it runs, so neither `displaced` nor a revocation would be true.

**The rest of K28.** Two functions said when no verdict would come for a stranded grant: one for the state, and one for the repairs. The first left out chains that had run, specs on trial, and chains that also held a dead grant.
Those stayed `displaced`, and nothing was due to end it. The state now asks the second, so a chain is `displaced` only while a verdict is due or final. A repair of a failure that lasts was never among them: it waits 1.5 s for the agent, and its chain is revoked.
`LateNews.AChainThatHasRun…` failed before. The simulation's excuse `waits_for_an_agent` is deleted. I had expected the seeds to show the bug without it, but about 2,500 did not, of which 1,700 had agents that were cut off.
