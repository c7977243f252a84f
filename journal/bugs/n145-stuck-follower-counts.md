# N145: a leader that could commit nothing said that it was ready

**Found by** an independent tester that is a model.

**How it showed.** One follower was down, and the other's disk hung. The leader stayed ready, no alert fired, and `/metrics` took 10 s.

**Cause.** Heartbeats never wait for a disk, and any heartbeat counted as following.

**Fix.** A member that has been 5 s in one write says so, and does not count. The leader steps down, and nobody can win without that disk.

**Test.** `Replication.NobodyLeadsWhileTheOnlyFollowersDiskIsStuck`.

**Not chosen.** Stepping down after 5 s with no commit would also hit a leader that is sending a large entry to its only follower.

**Cost.** A field in the members' header. For the first 5 s all is as before.
