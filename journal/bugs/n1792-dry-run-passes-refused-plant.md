# N1792: --make-room moved chains for a plant that was then refused

An independent tester, which is a model, found it.

**How it showed.** One edit removed a server in use, and gave a second host to a PLC that keeps a state. The dry run passed. The real run moved a chain, and was refused.

**Cause.** The search for moves had its own copy of the checks, which lacked that of states.

**Fix.** Both now ask `unavoidable_harm_to`. That came with [the rule for new plants](../plant-check.md), before this was reported.

**Test.** `NewRoles.N1792*`.

**Cost.** None.
