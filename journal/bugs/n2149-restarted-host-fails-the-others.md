# N2149: a restart of the only host that was heard failed all sound servers

**Found by** an independent tester, which is a model, in the last fix of [N1600](n1600-running-on-a-dead-host.md). No release had it.

**It showed** while the other servers had no controller. They were called `failed`, and a chain that ran on time was revoked.

**Cause.** Agents without a controller cannot learn a new process's key, so it gets no keep-alives, while its pings are answered. That looked like their death.

**Fix.** The host's word counts against a node only if the keep-alives stopped when that node's heartbeats did, and not just after a restart of the host.

**Test.** `NorByARestartOfItsAgent` in `tests/simulation/one_switch_test.cpp`.

**Cost.** Servers that die long after they lost the controllers are only `unheard`, if no more than one is left.
