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

## The rules in 0.7.0

1. At the deadline of the frame before, the keeper sends the states back on each grant. By then that frame's result has been told or is lost for good.
2. The stage is a join of its frames and that message. To the planner, the proof, probes and orders, the keeper is one more source (`model/state.h`).
3. The new state goes on behind the result's bytes, also through later stages and with a skip. It names the turn that left it and the state which that turn began with.
4. The keeper takes a copy that continues its own state, saves that state, and tells the sink. One that does not continue it counts as `lost`, which happens only if a change or a repair makes frames overtake.

A state is kept under an identity that the ledger gives it (`model/state_names.h`), and the time since which its chain has had state. So another program or a new chain with the same id begins empty.
The keeper drops a state only when it tells a result of a spec that lacks it.
It saves its states in a mapped file, which outlasts the process (`agent_host/state_file.h`). An agent that stops in order copies that to the disk, and deletes the copy before it serves again.

**A keeper serves only while the ledger shows that nobody has replaced it.** With its states it saves the chain's life, the ledger's epoch, the newest grant that it knew of and the sink's **claim**,
and it compares them with each grant that is installed. One that still gets the chain's frames when a backup is restored goes on in the new epoch.
After any break it asks the ledger for a new claim, which puts all states in doubt that were saved before, on whichever disk.

A node that runs the stage is a **witness** (`state/witness.h`). It remembers the last states that came back, with or without a frame, and those that it has made since. It forgets them at a restore, but not when its grant goes.
The ledger lists each chain's witnesses, with the times of their grants. A keeper that lacks the states, or has any difference in that comparison, holds an **inquest** (`state/inquest.h`):

1. It asks each witness through its controller (`feed/testimony_relay.h`), and repeats that through the others in turn. Meanwhile it sends no state back, so the stage gets no turn.
2. It waits until the ledger has its new claim.
3. It takes the newest states that the witnesses know. If one is silent or has lost its memory, and had a grant late enough to have made newer ones, the states begin anew.

An agent's open questions ask for at most 256 KiB together, and one more for each witness (`state/questions.h`). A witness answers at up to 48 Mbit/s. It counts as silent when it has answered
none of that agent's questions for 2 s in which the agent had a controller.

Of two copies of a result, the keeper takes the one from the node that also made the state before, or else from the older grant. So the witnesses can tell which was heard.
If it takes any other, or a frame that the next one has overtaken, it first sends them its choice, on the way of the returns (`dispatch/witnessing.h`). So it does when a result ends a state.
If the copy that it does not prefer comes first, it waits for up to half of the time that it has to spare.

A trial's returns lack the states that an abort would need, so a witness sets aside what it knew before. An inquest takes those up again unless they have ended.
A witness may miss the notice of an ending, so the keeper also has the ledger record it, in a new claim.

A stage that can run only on its sink's host would have no witness on another machine. Admission then appends a **copy** to its spec (`model/state_copy.h`), a stage that the agents run themselves.
It hands each result on unchanged, and its node is the only witness that the ledger lists. The leader gives the chains of release 0.5.0 theirs (`healing/late_copies.h`).

The node of a timed spec is a witness only from shortly before its time. The sink's own host is none after the last frame of a spec that has been replaced.

A turn's `params` come from the spec of its own grant, so they take no room on a link. The time at which a picture was taken is a part of each parcel's head.

### A larger `state_bytes`

An abort must find a state that fits the old spec. So until the change is committed, a turn that keeps more than the old `state_bytes` fails, and the sink hears `too_large`.
That does not apply if the old spec was failing, or if the chain's first result commits the change. It does so for a chain that is changed by itself, has state only in its last stage,
and has one sink, whose `out_bytes` stay as they are. The chain must have no standby and no `min_inputs`.
Otherwise raise `state_bytes` first, and use the room in a later change.
