# N1549: an interruption hit a chain that only shared the node

**Found by.** An independent tester, which is a model.

**How it showed.** `--atomic --interrupt` stopped a chain for 4.4 s whose room was not needed.

**Cause.** A grant was in the way if it had any hop on an overbooked resource, whatever its slots.

**Fix.** Those grants are booked again one by one, and only the ones that no longer fit must go. A dry run uses the same function.

**Test.** `Interruption.N1549…`. It was seen to fail without the fix.
