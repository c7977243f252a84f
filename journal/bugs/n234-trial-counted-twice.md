# N234: a trial that gave a sink another row was counted twice

An independent tester that is a model found it, half an hour after the fix of [N165](n165-quiet-sink.md) had brought it in. A line became a graph while its camera skipped, and 141 cycles
were counted where the PLC had heard of 96.

**Cause.** A trial's cycles were told in the old spec's row as they came. That fix took it for granted that the same sink keeps its row, but a graph's row has the sink's place in `sinks`, and a line's has none.
When the trial passed they went to the new row too, and the controllers never lower one.

**Fix.** Only a trial that keeps the row is counted as it goes.

**Test.** `Skips.ATrialThatGivesASinkAnotherRowIsCountedInThatAlone` in `agent_test`.
