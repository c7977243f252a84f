# N2304: a sink's new host counted earlier cycles as lost

**Found by** seed 94000276 of `--passive --states --with attached`, on 0.6.0.

**How it showed.** A simulated chain on a healthy path had four lost cycles, whose frames had all left.

**Cause.** Its retire was cancelled just before the instant. The source went on, so each cycle of that interlude was due. A move then took a sink to another host. The new grant named the interlude too, and that host had had none of its frames.

**Fix.** Those cycles are due only at a host that had the sink before the interlude.

**Test.** `UnbrokenInterlude.N2304*`.
