# N1391: cycles were counted twice when a sink changed its place while the controllers were away

**Mended.** Two runs of `faults.test_real_faults` with injected stalls broke `no_cycle_is_counted_twice`: 1,637 cycles of at most 1,436, and 8,388 of 8,253.
In one a line became a graph, and in the other a graph swapped its sinks. Each time the agents made the switch while all controllers were paused.

Until a sink hears of a switch from the ledger, it counts the new spec's frames for the old duty. The waking controllers asked for counts first, and then dated the switch back.
A row never takes back what it has told. That is harmless if both duties share a row, but a line has one row and a graph one for each index of each sink.

Now the old row tells nothing past its source's last instant, while a successor would be counted in another row. It still records those frames, in case the change is taken back.
`LineThatBecomesAGraph.CountsNoCycleTwiceThoughItIsAskedBeforeItHearsOfTheSwitch` counted 500 of 300 cycles before.
