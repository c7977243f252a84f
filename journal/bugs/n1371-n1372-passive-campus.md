# N1371, N1372: what the passive campus showed with whole agents

Both were found by `bench/failover/large_failures.py passive-campus`. [The journal](../passive-campus-live.md) has the runs. N1372 has no test.

**N1371, mended: a chain that was being changed stayed out for over four seconds.** In the two runs that were read, it had a period of 1.2 s, and was put 0.5 and 0.7 s before its room failed.
Its status changed 2.0 s after the failure, and it was revoked after 4.1 and 4.5 s. Six of nine runs took 4.0 to 4.6 s.
A record of the rounds showed two chains whose last chance ended as `in_doubt` again and again, for two spells of about 1.5 s.
`SlowChain.IsRevokedInTimeIfItsPathFailsDuringAChangeOnABusyPlant` stages it. The chain must lack room, not a way, while some other grant is always draining. Such scripts took up to 5.8 s, for two reasons.
The two seconds began again whenever the frames passed to another version, at the instant and at the abort. And `awaits_drains` counted from the version's instant, which for a slow chain lies seconds ahead.
Now a version inherits the two seconds that are running, and the wait counts from their start. A version with older grants of its own still waits for those as before. The campus was not run again.

**N1372, open: 39 healthy chains were displaced for a moment.** That was in one of six runs, 3.0 s after the failure, which is when the scenario ends. None was revoked, and no healthy chain with frames lost a cycle. The cause was not traced.
