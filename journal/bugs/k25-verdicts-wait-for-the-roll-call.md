# K25: no verdict is final while agents stand in line

It stays open. [Many agents](../many-agents.md#handshakes) has the times, and what made the line faster. [Most of a restart](../restart.md) turned out to be the loading of the ledger.

**Tried.** A silence whose witness is heard was allowed to become `failed` during the roll call too. The marked test, `Verdicts.K25*`, then passed, and so did 200 seeds of `--with slow_handshakes crash`.
But `Verdicts.NorIsItsFirstVerdictFinal` and `Verdicts.NobodyIsBlamedAndNothingIsFinalWhileAgentsComeBackOneByOne` failed. They hold promise 4: a final verdict revokes a chain whose only other place is on a node that is still in line.
The simulated plants have too few agents to show that it does no harm, so it was not kept.

It would also gain little. A chain gets a new grant as soon as its path is suspect, and then waits for its own agents' handshakes, which no verdict speeds up. Only chains with no place would be told sooner.
