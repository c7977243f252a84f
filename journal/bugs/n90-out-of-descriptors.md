# N90: idle connections made every controller exit

**Found by** an independent tester that is a model, on 0.3.0. They used up the limit on open files, and the store took its failed `open` for a failed
disk.

**Cause.** The cluster's port had no cap, and the API's was half of the limit whatever agents held.

**Fix.** A new descriptor is always the lowest free one. So every listener waits while that would be among the last 16 to 64, and the API's a little
sooner (`net/descriptors`). On the cluster's port, connections that have not greeted may take a quarter of the limit, or [more while files are left](n2594-a-storm-of-dials.md), and the oldest make way, so
strangers cannot keep members waiting.

**Test.** `test_idle_connections_leave_the_store_its_files` in `tests/e2e/test_conditions.py`, which fails on 0.3.0.

**Cost.** Three more system calls for each connection.
