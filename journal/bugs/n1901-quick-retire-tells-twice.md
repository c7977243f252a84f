# N1901, open: two hosts tell of the same cycles after quick puts and retires

**Found by** an independent tester, which is a model.

**How it showed.** A chain was put and retired before its first frame, through each of two hosts, and was put again. Both told the PLC `no_grant` or `lost` for the same cycles.

**Cause.** By reading: a retire takes the new host's stint out of the ledger, and a chain that is over sends no stints. The next put gives those cycles to the first host, which stretches its retired term over them (N1585's fix). Nothing has been tried.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.
