# N1591: a good frame was told as `no_grant` after a reconnection

**Found by.** An independent tester, which is a model.

**How it showed.** A change was made and cancelled while a PLC's agent had no controller. On its return the PLC heard `no_grant` for a frame that was on its way.

**Cause.** The table ends the old version's first duty and begins its second. The carrier's thread takes one order at a time, and serves its sinks in between. The simulation takes all orders at once, so it never saw this.

**Fix.** The carrier is not told of an end that the next orders take back.

**Test.** `DutyOrders.N1591…`. It was seen to fail without the fix.
