# N1843: cycles counted as lost after their version had ended

**Found by.** The simulation, in passive seed 161, in seed 737 of `--mix`, and in seed 89 of `--mix --zones --with protection`. The fix of [N1350](n1350-lost-in-an-interlude.md) had caused it.

**How it showed.** A change was aborted near its instant, and the chain was moved or retired a few milliseconds later. Up to four cycles on a healthy path counted as `lost`.

**Cause.** The source had left the pause out, so the sink took every cycle of the interlude for due, also those after the version's end.

**Fix.** It does so only if that version is still due after the interlude. Otherwise just the frames that came are counted, as before.

**Test.** `Coincidences.N1843…`. It was seen to fail without the fix. So were `RetireInAnInterlude.N1843…`, which add an attached chain, and a source that hears of the cancel and the retire at once.

The fix of [N1910](n1910-lost-before-a-retire-in-an-interlude.md) has since replaced this rule.
