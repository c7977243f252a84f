# N1647: one agent's questions about states flooded another

Mended. Found by an independent tester, which is a model.

**Symptom.** An agent that was no sink sent 30 MiB of questions. The agent that got them grew to 3 GiB, and its chain was revoked.

**Cause.** A controller passed on any number, if only the sender served the node that it called the sink.

**Fix.** A controller passes on only what names a chain's sink and one of its witnesses, once in 50 ms, and no answer longer than a chain's states can be. A witness has at most one answer waiting for each chain and sink, and paces them.

**Test.** `Relay.N1647*` and `Witness.N1647*`.
