# N268: an inch mark swallowed the rows of a sheet

**Found by** an independent tester that is a model. Two cells held `19 "`. The links between them vanished, and one got another's rate.

**Cause.** A mark after any space, or after any of the four separators, opened a quote.

**Fix.** Only a mark that starts a cell does, by the sheet's own separator.

**Test.** `TakeAMarkInsideACellForNoQuote` in `tests/format/sheet_test.cpp`.
