# N2842: cycles counted as lost while they went to the sink's former host

**How it showed.** `simulation --passive --with attached --seed 71000048 --controllers 3` lost four cycles of a simulated chain on a healthy path.

**Cause.** An operator committed a move before its source had heard of it. The source went on for 80 ms, and its frames reached the PLC's former host in time. But the commit had passed the duty to the next host, which saw none. For a move to another sink, the duty already waited for the source.

**Fix.** It also waits if a simulated sink gets another host. An attached one has stints for that.

**Test.** `EarlyCommit.N2842*`.
