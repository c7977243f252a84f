# A failed check on a copy ends only that work

Several ordinary requests failed a check in a planner or in the decider. The next leader was given the same request, so one chain's bug ended the quorum.
Both work on copies, and the log holds only effects. So the copy is now thrown away, and [the architecture](../docs/internals/architecture.md#failed-checks) says what becomes of the work.

- **Destructors** that put bookings back run inside `clean_up`. Skipping them while unwinding was not enough, since the first check to fail may be theirs.
- **Safe points** name the chain that is being planned or published. They are also where a what-if is given up, and where `Containment.*` in `controller_test` plants its faults.
- **The refusal** is a `timed_out` with a mark, since release 0.5.0 could not name a new reason in the log.
- **Tests contain nothing,** unless they ask for it. Unit tests and the simulation never turn it on, and `ctest` sets `HOLLOWMERE_STOP_AT_FAILED_CHECK` for real controllers.

**What cannot be refused is decided without the chain at fault** ([N1770](bugs/n1770-uncontained-rest.md)). For that one entry the chain is *passed over*: no rule is applied to it. It stays as it is while its status is still true enough,
which means that its paths work and no change of it moves on. Otherwise it is *expelled*: revoked with that reason by a few lines that settle nothing. For the next 10 s it *rests*, so that repeated reports and repairs do not load the decider again and again.

**A fault that more than eight chains share in one entry revokes none.** The verdict is then refused, or all timed steps rest for 10 s. A bug in the controllers must not stop more lines than a crash of them would.

**Not contained:** endless loops, bad pointers and the `controller` thread.

**Cost.** Each failure loads a planner or the decider anew.

## The rules in 0.7.0

| A check fails in | Then |
|---|---|
| A request's plan | The request gets `internal_error`. The planner is loaded anew, and its other jobs are planned again. |
| A round of repairs | Its chains are tried one by one. One that fails alone rests, or is revoked with that reason if this was its last chance. |
| A command in the decider | The decider is made anew from the committed ledger and the entries on their way. A client's command is refused and its key stays unused. |
| A verdict, a repair or a timed step in the decider | It is decided again without the chain at fault (`ledger/faulty_chains.h`). That chain stays as it is, unless it has lost its path or its change moves on; then it is revoked. For 10 s its reports and repairs are dropped. If no few chains are to blame, the verdict is refused, or timed steps wait for 10 s. |
| A call of the API, such as a what-if | It gets `internal_error`. |
