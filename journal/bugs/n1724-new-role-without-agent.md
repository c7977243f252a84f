# N1724: a switch whose agent had not been started took grants

An independent tester, which is a model, found it.

**How it showed.** A change of the plant gave a passive switch an agent. A put right afterwards was granted across it, and stayed `admitted`.

**Cause.** Only new nodes were marked `unreachable`. The same mistake let a device that gets a cable to a passive switch, and so needs an agent of its own, pass as heard.

**Fix.** Every node for which no agent has spoken in its new role is `unreachable` until one does. It keeps its cordon.

**Test.** `NewRoles.N1724*`.

**Cost.** None.
