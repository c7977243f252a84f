# N162: a sink's counts fell, and went to another sink

Two independent testers that are models found it (it is N169 too), and `test_real_faults` failed on it in both of its runs. It came with the fix of N77.

**Cause.** There were two. A line had one row whatever its sink, and a read gave all of that to the last sink. And a retired graph's spec was looked up
only if its rows showed another order. They did not where it had become a line to its second sink, so the retire brought the old order back.

**Fix.** In one process a line's row keeps its first sink, and a later sink gets a row as a graph's first does. A read no longer adds up rows of different
processes before it knows their sinks. The order is always the spec's, also that of a retired chain.

**Tests.** `ALinesSinks.EachHasARowOfItsOwn` in `agent_test`, `Rows.WhatALineCountedAtEachOfItsSinksStaysThere` in `delivery_test`, and `test_real_faults`.

**Not chosen.** Naming the sink in every line's row is simpler, but a controller of 0.2.0 would show those rows as other chains during an upgrade.

**Cost.** A line that has had two sinks in one agent shows `sinks`, with one entry. A read of the counts decodes the status of each retired graph.

**What is left.** Rows of 0.3.0 name no sink, so they go by their place.
