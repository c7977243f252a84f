# N66: one sink's result answered for another

An independent tester that is a model found it. A drain or an upgrade handed a graph to a broken model, if a display on the PLC's switch took the
camera's picture.

**Cause.** An agent kept for each grant, and not for each sink, whether results flow.

**Fix.** Proofs and trials are kept for each sink, and a probe asks for the sink at the end of its branch.

**Test.** `Proofs.OneSinksResultDoesNotAnswerForAnother` in `agent_test`.
