# N363: the outside checker took an undo's interruption for a retire

**Found by** CI. `test_real_faults` failed once, with three results of a healthy line that said `no_grant`.

**What happened.** A timed changeover moved two lines, and one failed its trial. The plant was full, and the other line's old spec no longer fitted beside its new one. So the undo interrupted that line, as an undo file would.
Its three frames that were on their way were lost, and its sink heard so. We did not establish what had taken the old room. Two chains had been moved by the controllers just before, and the hold does not bind those (N108).

**Cause.** An interruption shows as a retire and a put. The checker knew that an undo may do that, but held it to the rule that a retire lets released frames arrive. An interruption cannot, since it reuses their slots.
The promise allows a loss when a new spec fails its trial. The manual named this gap only for undo files.

**Fix.** The checker makes that one exception: the cluster retired the chain, its changeover had failed a trial, and its next status is its old spec with `undone`. The manual names the gap. The product is unchanged.

**Tests.** `Undos.test_a_frame_on_its_way_is_lost_only_if_the_undo_interrupts_its_chain`. The failed run's record passes with the change.
