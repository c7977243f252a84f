# Rules for states

Independent testers found a dozen ways to give a stage a wrong state, or to lose one to a single failure. In each, an agent had inferred something that it could not know:
which stage a state belonged to, that a state had ended, or that a state was the newest.

| Rule | Replaces | Bugs |
|---|---|---|
| **The ledger names each state.** A stage of a new spec inherits an identity only from a clear match. | The stage's position | [N1552](bugs/n1552-another-cameras-state.md), [N1553](bugs/n1553-state-waits-at-former-sink.md) |
| **A state ends only by a retire, or by a result of a spec that lacks it.** | Any live word, a smaller limit, and a file's age | [N1556](bugs/n1556-skip-ends-a-state.md), [N1561](bugs/n1561-abort-loses-grown-state.md), [N1562](bugs/n1562-wrong-date-deletes-state.md) |
| **What no return can show, the keeper tells the witnesses before it tells the sink:** its choice between two turns, and a state's end. | A rule by which they guessed | [N1330](bugs/n1330-the-other-turns-state.md), [N1878](bugs/n1878-ended-state-returns.md) |
| **The built-in copy depends on the sent spec alone.** Its places are derived, and comparisons ignore it. | A list of the nodes of that moment | [N2034](bugs/n2034-copy-never-uses-a-later-server.md), [N2037](bugs/n2037-sent-spec-lacks-the-copy.md) |
| **A witness counts only for the time in which it can have made a state.** | The whole life of its grant | [N2036](bugs/n2036-copy-protects-late.md), [N2083](bugs/n2083-witness-of-a-timed-spec.md) |
| **The ledger records each ending too,** so a witness keeps a state until it hears of one. | Its guess from a trial's turns | [N1752](bugs/n1752-loss-of-power-in-an-idle-trial.md), [N1878](bugs/n1878-ended-state-returns.md) |
| **A keeper serves only while the ledger has its claim and its epoch.** Otherwise it asks the witnesses. | The age of its process | [N1042](bugs/n1042-old-state-comes-back.md), [N1554](bugs/n1554-restore-brings-old-state.md), [N1555](bugs/n1555-restore-revives-retired-state.md), [N1559](bugs/n1559-new-host-asks-nobody.md) |

## Options that fell on paper

| Option | Against |
|---|---|
| An identity that is a hash of program, name and sources | A new name or camera would lose the state. Agents of two releases would use different keys for one running chain. |
| An inquest at every start, with no claim | After a line's orderly shutdown no witness remembers anything. The saved states would be lost each time, or else believed without proof. |
| To give the first keeper a claim too | Each new chain would wait for one more commit, and nobody can have kept its states before. |

## The upgrade

A chain's first spec gets the identities by position, which are those of release 0.5.0, and so does any spec that has no recorded names. Later specs inherit them. So no saved state is converted,
and no key changes while a chain runs. Names and claims are recorded from feature version 5 on. Until then a quick swap of machines goes unseen, as before.
