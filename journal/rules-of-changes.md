# Four rules for changes

Testers found about thirty bugs in the life cycle of release 0.5.0. The design was kept, and got four rules.

| Rule | Where | It replaced | Bugs |
|---|---|---|---|
| What an abort can bring back is treated like what runs. | `takes_old_room`, `wants_its_room`, `gives_up_spares` | Edits that freed spares, and a return that counted as a new grant | N1503, N1534, N1540, N1541, N1741 |
| A request has one wish for each chain, and no other change moves until it is made. | `Wish`, `Ledger::being_made_` | Inferring a new life from a `retired` status | N1505, N1506, N1545, N1547, N1549, N1550, N1557 |
| `committed` and `aborted` are true of each chain that a change names, but for those in `left`. | `leaves_its_change`, `Ledger::overtake` | `drop_timed_if_done`, and a lost place as an event of its own | N1524, N1526, N1527, N1537 to N1539, N1543, N1548, N1743 |
| Only a good answer passes a program, and only a ready grant relieves another. | `has_passed`, `renew_timed_checklists`, `keep_grants` | Two meanings of "tried", and the exception for idle chains | N1287, N1528 to N1532, N1544, N1563, N1742 |

**One proposal was not followed.** The review wanted an interrupting change never to say `aborted`. But the usual end of a failed interruption is that `apply` puts the old specs again, and `committed` would be untrue there.
So a superseded one still says `aborted`, lists the chains that keep its specs in `left`, and its successor cannot lead back to it.

[A search](sequences-of-four.md) checks these rules in every sequence of four requests and faults.

## The rules in 0.7.0

`committed` means that each chain got its spec, and `aborted` that none keeps it. A chain leaves a change in only these ways, and the change then lists it in `left`:

| The chain | It leaves with |
|---|---|
| Is retired. | No spec. |
| Has no place at the instant of a timed change, or loses it in an interrupting change with nothing left to try. | Its new spec, which is repaired or revoked like any other. |
| Is in an interrupting change when its timed change falls due. | The spec that has the frames. If that is still on trial, the change stays open, and has the chain again if the timed one is aborted. |
| Is revoked before its switch, in an interrupting change. | Its old spec. |
| Has been interrupted, and its change is superseded. | Its new spec. |

If any other version on trial loses its place and that cannot abort the change, the version is revoked and stays in the change.

A request that cannot fail later is committed at once: adds, edits and retires, and a put over a version that has not begun. An attached chain that is added
beside a retire is its successor, and is tried.

A request that names all chains of an open change *supersedes* it. The chains for which it asks the same pass to the new change as they are, so they do not switch back and forth.
If the superseded change had no way back, the new one has none.

A timed change only notes the chains that are as it asks, each with a digest of that spec. A put that alters one makes it a member, with copies of its former grants, which fit since a chain's grants share their slots. If all its chains are as it asks, it has no member until then.

A request has one *wish* for each chain that says what becomes of it, also whether it begins a new life with no state. While the request takes effect, no change but its own moves on.
An edit would free a standby or fallbacks at once, so in a changeover that could be aborted, a spec with fewer of those is a `put`.

A changeover may take the room of simulated chains that it retires. Their grants are then freed at once, but whatever they needed beyond the new grants stays booked as
the chain's *old room* (`ledger/changes/old_room.h`). Only a request that supersedes the change, or retires or interrupts the chain, may use that. After an abort the ledger gives the chain its old grants again, once the new ones have drained. Idle fallbacks in their way are dropped, and a chain that still cannot return is repaired or revoked. Marks in the old room keep newcomers from programs and batches that an abort must free (`model/loans.h`).
Working out a change's old rooms costs as much as the change is large. So it is done only for a change that a command has touched, and once for a series of retires and reports in one log entry.

### Changes that meet

- A chain can be in one immediate change and one timed change. If the immediate one is still open when the time comes, it is aborted. It stays `preparing` until then if its first frame would come later. One that was made with `--interrupt` cannot be aborted. The chain goes back to the spec that had the frames if the timed change is aborted, and an unfinished trial of that spec then goes on.
- To correct an open change, apply a file that names all of its chains, with the same `--at` if it is timed. That replaces the change. A chain for which a timed file asks what runs now is listed as `cancelled`.
  Any other put on one of its chains waits a second, and is then refused with `change_open` or `already_timed`.
- If you retire a chain that is in a change, it stays retired even if the change is aborted, and the rest of the change goes on without it. That holds for its timed change too, unless you set that after the retire.
  A timed put of a chain with state is refused while an open change retires that chain.
  The API lists each chain that has left a change under `left`.
  To get a replaced chain back, cancel the change instead of retiring the chain that replaces it.
- If the old spec's path or program dies during a trial, `status` says so. The old spec is repaired only into free room. If there is none, an abort leaves the chain displaced.
  The old program gets no frames during the trial, so if it has begun to fail them, that shows only after the abort.
- If a chain's old spec finds no place after a failure, and its switch is not about to come, the change is aborted before the chain is revoked. Apply it again. If it was made with `--interrupt`, only that chain leaves it.
  A chain whose new spec has `readmit` stays in its change, says `revoked`, and runs again at the switch. So does any chain at the time of its timed change.
- If a chain is revoked with the spec that an open change has given it, a put of that spec brings it back, and it stays in the change.
