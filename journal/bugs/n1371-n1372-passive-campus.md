# N1371, N1372: what the passive campus showed with whole agents

Both were found by `bench/failover/large_failures.py passive-campus`. [The journal](../passive-campus-live.md) has the runs. Neither has a test.

**N1371, open: a chain that was being changed stayed out for over four seconds.** In the two runs that were read, it had a period of 1.2 s, and was put 0.5 and 0.7 s before its room failed.
Its status changed 2.0 s after the failure, and it was revoked after 4.1 and 4.5 s. Six of nine runs took 4.0 to 4.6 s.
A record of the rounds showed two chains whose last chance ended as `in_doubt` again and again, for two spells of about 1.5 s.
The likely cause is `awaits_drains` in `repair/round.cpp`. It counts from when a version got the frames, and not from when the chain went out. That is not proven.

**N1372, open: 39 healthy chains were displaced for a moment.** That was in one of six runs, 3.0 s after the failure, which is when the scenario ends. None was revoked, and no healthy chain with frames lost a cycle. The cause was not traced.
