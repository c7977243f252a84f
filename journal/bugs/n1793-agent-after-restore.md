# N1793: after a restore, an agent could not start again

**Found by** an independent tester, which is a model.

**How it showed.** An agent had got a second node since the backup. It ran on after the restore, but exited at its next start, and the chain on its first node was revoked.

**Cause.** A starting agent may name only nodes that the plant has or once had, which catches misspellings. A restored plant never had the later node.

**Fix.** In any epoch but the first, an agent starts as long as the plant has one of its nodes.

**Test.** `AgentWithAnUnknownNode.N1793…` in `controller_test`.

**Cost.** After a restore or `recover`, a misspelt name among good ones shows only as a node that is not heard.
