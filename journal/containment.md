# A failed check on a copy ends only that work

Several ordinary requests failed a check in a planner or in the decider. The next leader was given the same request, so one chain's bug ended the quorum.
Both work on copies, and the log holds only effects. So the copy is now thrown away, and [the architecture](../docs/internals/architecture.md#failed-checks) says what becomes of the work.

- **Destructors** that put bookings back run inside `clean_up`. Skipping them while unwinding was not enough, since the first check to fail may be theirs.
- **Safe points** name the chain that is being planned or published. They are also where a what-if is given up, and where `Containment.*` in `controller_test` plants its faults.
- **The refusal** is a `timed_out` with a mark, since release 0.5.0 could not name a new reason in the log.
- **Tests contain nothing,** unless they ask for it. Unit tests and the simulation never turn it on, and `ctest` sets `HOLLOWMERE_STOP_AT_FAILED_CHECK` for real controllers.

**Not contained:** a check that fails as time passes in the decider, which cannot be refused. That needs a way to freeze one chain. Nor are endless loops, bad pointers and the `controller` thread.

**Contained, but poorly:** a verdict that fails in the decider is refused with all others of its command, again and again, until the chain that `status` names is retired. A chain whose repair fails there stays `displaced`.

**Cost.** Each failure loads a planner or the decider anew.
