# N1657: any agent could end `check-network`

**Found by** an independent tester, which is a model.

**How it showed.** An agent that was pointed at its port made the leader exit with "bytes are left after the message".

**Cause.** The first message of a connection was decoded with no guard.

**Fix.** That connection is closed, and the leader goes on waiting.

**Test.** `test_check_network.test_n1657_*`.
