# N212: when two neighbours died in turn, a chain was never revoked

**Found by** an independent tester that is a model. Release 0.3.0 has it too.

**How it showed.** Two adjacent switches were killed 0.2 s apart. Both were `failed`, but a chain with no other place stayed `displaced` for good, and puts on healthy parts timed out behind it.

**Cause.** A link's verdict is its witnesses' word. The second switch had reported the first, and died before its word was final. So their link stayed `suspect`, and the chain waited for its verdict.

**Fix.** A silent link with no witness left fails when one of its ends has. No chain is revoked for that alone, since whatever crosses the link crosses that node.

**Test.** `Verdicts.TheLinkBetweenTwoNeighboursThatDieInTurnFailsWithThem`.
