# N262: `profile` read a heading behind `#` as microseconds

**Found by** an independent tester that is a model. Delays of up to 9 ms were bounded at 9 µs. NumPy and gnuplot write their headings so.

**Cause.** Such a line was a remark, so the table had no heading, and the default unit held.

**Fix.** In a table with no other header, a remark above the rows that has a cell for each column is the header. Any other remark there counts for the unit that it names, unless a number comes before that.

**Test.** `AHeadingOrAUnitMayBeInARemark` in `tests/measured/delays_test.cpp`.
