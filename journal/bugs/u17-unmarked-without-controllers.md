# U17 and W5, open: without controllers, frames lose their priority after a long silence

**Found by** reading the manual against the promises.

**How it shows.** A way across passive switches is silent, or its sender stalls, for 0.75 s while no controller works. The sender's frames then go as ordinary traffic until a controller is back.

**Cause.** The ledger gives a failed sender's room away without waiting for it ([pacing](../pacing.md#freed-room)). So the sender stops marking before that can have happened, and only a controller can tell it that it has not.

| Option | Against |
|---|---|
| Mark again when the way is heard again | Our first version did. That is just when an old table overbooks a port. |
| Mark again if the far end has heard no controller either | Both may be cut off from controllers that work. Other agents' reports can then have failed the sender, and its room be another chain's. |

A sender that hears no controller cannot tell that none works. It must choose between its own chain's priority and that of chains which may have its room, and the promise is to those.

**Test.** `Marks.U17*` is marked as expected to fail.
