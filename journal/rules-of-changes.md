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
