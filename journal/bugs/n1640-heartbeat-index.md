# N1640: one heartbeat killed each controller that got it

**Found by** an independent tester, which is a model.

**How it showed.** A report on link 2^31, sent with any agent's certificate, ended the controller with a segmentation fault.

**Cause.** `link_part` doubles the index, which wrapped around to a part that exists. The link itself was then looked up.

**Fix.** A message with an index that can wrap ends its session. A heartbeat that an older controller relays is checked against the plant. Alarms now come only from reports on the sender's own cables and ways. [The rule](../agents-at-the-door.md) has the rest.

**Tests.** `WaywardAgent.N1640…` and `ExtremeFields.*` in `controller_test`. Both crashed without the fix.
