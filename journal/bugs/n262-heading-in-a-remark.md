# N262, N295: `profile` read a heading behind `#` as microseconds

**Found by** an independent tester that is a model. Delays of up to 9 ms were bounded at 9 µs. NumPy and gnuplot write their headings so.

**Cause.** Such a line was a remark, so the table had no heading, and the default unit held.

**Fix.** In a table with no other header, a remark above the rows that has a cell for each column is the header, unless it names nanoseconds. If the heading has no unit, and any line above the rows
names another than microseconds, `profile` asks for `--unit`.

**The first fix guessed.** It took the unit from any remark. In the retest, a second such tester had 900 µs bounded at 1 µs by `# round trips from ns-cell4` (N295). That was in no release.

**Tests.** `AHeadingMayBeInARemark` and `AnotherUnitAboveTheRowsIsAskedAbout` in `tests/measured/delays_test.cpp`.
