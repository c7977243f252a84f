# N1421: `explain` rounded a slow segment's rate to a tenth

**Found by** a model that set up a line from the manual alone.

The manual tells a sink to send at the rate that `explain` gives. That said 0.1 Mbit/s where 0.064 were booked, and 0.0 for a slower chain. It now gives six digits,
as do the refusals that compare a port's rates. **Test:** `test_n1421…` in `test_passive_switches`.

The same reader gave a PLC its only host in a server room, and asked for `zone` protection. The chain was admitted with that room `exposed`, as promised, but the reader had
not expected it. The manual now says to keep hosts out of those rooms.
