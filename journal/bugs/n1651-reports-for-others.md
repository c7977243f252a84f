# N1651: an idle agent reported misses and old pictures for another's sink

**Found by** an independent tester, which is a model.

**How it showed.** `misses` blamed another node's program for 7,777 cycles, and `status` called the chain `too_old`.

**Cause.** Ages, misses and drops were checked for their ranges, but not for their sender.

**Fix.** `feed/own_word` takes out all that is about another agent's nodes. Only a session that was asked may answer, so none can answer under another's address. [The rule](../agents-at-the-door.md) has the rest.

**Tests.** `WaywardAgent.N1651…` in `controller_test`.
