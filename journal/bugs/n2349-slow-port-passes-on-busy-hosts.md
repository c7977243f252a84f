# N2349: `check-network` cleared a slow port when its senders fell behind

**Found by** `test_n1696_*`, which failed twice on a busy machine. A port of 78 Mbit/s, of which 90 could be booked, was read as 78 and 79, and the report had no fault and no doubt.

**Cause, by reading.** The verdict uses an upper bound of the port's speed, which rises as the senders fall behind their pace. A bound above the bookable rate was taken as proof that the port is quick enough.

**Fix.** If the port passed too little and the bound does not condemn it, the round is unclear. It is repeated, and the port is listed as unchecked if that stays so.

**Test.** Only `test_n1696_*`, which shows the bug by chance. It skips itself if the port stays unchecked, as it did before for hosts that cannot overload a port.
