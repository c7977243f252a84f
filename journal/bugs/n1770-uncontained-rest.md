# N1770: a failed check in a verdict, a repair or a timed step harmed other chains

**Found by** planting faults. No such check is known to fail in the product.

**How it showed.** A chain whose repair failed a check in the decider stayed `displaced`, and each new try loaded the decider anew. A verdict that failed was refused for all its chains, again and again.
A check that failed as time passed stopped the leader, and then the next one. While reading, a fourth case turned up: a fault in the upkeep that retires leave to their entry's last command was tried again for ever.

**Cause.** The only remedy was to refuse the command, and none of these can be refused.

**Fix.** The leader decides the entry again without the chain at fault ([containment](../containment.md)).

**Test.** `Containment.N1770…`, eight tests. Each failed or crashed without the fix. The fourth case has no test.

**Options.** Freezing the chain for good would leave statuses that say `running` on a dead node, and changes that can never end, and all other code assumes that neither exists.
Revoking it always is simpler, but would stop a healthy line because a drained grant could not be freed.

**Cost.** A faulty chain is revoked as soon as its path is in doubt, or when a change that it is in moves on. While it is passed over, the rest of its status can be out of date.
