# N70: a space in an id lost a chain's counts

An independent tester that is a model found it. The misses of `cam 0` went to the chain `cam`, and `weld check` had no counts at all.

**Cause.** A graph's sink was counted in a row named by the chain's id, a space and a digit. Every id with a space was read that way.

**Fix.** Such a row now has a control character after the space, which no id can have, and every row names its sink in a field. A row without that
field is 0.3.0's. If it ends with a space and a digit, it is a line's if the ledger knows that id, and otherwise a graph's. Controllers of 0.3.0 still
read the new rows as they read the old.

**Test.** `Rows` in `delivery_test`, and the tester's script against 0.3.0.

**What is left.** Where 0.3.0 counted both a graph `cam` and a line `cam 0`, it added them in one row, which stays with the line.

**In 0.5.0.** A sum that 0.3.0 made cannot be taken apart, so that rest is a stated limit of [the conversion](../converter.md), and its marked test is gone.
