# N1770: some failed checks in the decider are contained badly, or not at all

**Found by** planting faults.

**It is open.** A chain whose repair fails a check in the decider stays `displaced`. A verdict that does is refused with all others of its command. A check that fails as time passes still stops the leader. No such check is known to fail.

**What it needs.** A way to freeze one chain: its grants stay booked, time and verdicts skip it, and only a retire touches it. [Containment](../containment.md) has the rest.

**Test.** `Containment.ARepairThatCannotBeDecidedHoldsUpNoOther` marks the first as expected to fail.
