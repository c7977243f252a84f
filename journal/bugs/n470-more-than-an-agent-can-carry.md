# N470: attached chains were admitted beyond what their agents can carry

**Found by** a benchmark that adds cameras of 2 Gbit/s to one server.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 24 Gbit/s were admitted with a proof, and 43 to 59% of the frames came. | An agent's processor time was no resource. | It is booked as [`carry_mbps`](../carry-limit.md). | `Carry.*` in `tests/planner` |
