# Witnesses: a state outlasts its sink's machine

## The problem

The sink's agent was the only [keeper](state.md) of a state. When its machine lost power, the state began anew, though only one part had failed ([N971](bugs/n971-state-lost-in-a-boot.md)).
[An earlier look](checking-real-frames.md#n971) had dropped the idea that the stage's node offers its last state: it cannot know whether another node has run since, and nobody knows which of a standby's two states was heard.

## Options

Only the last was built. The others fell on paper.

| Option | Against |
|---|---|
| An empty keeper says so in its return, and the node uses its own last state | A revoked chain may come back on another node. A node cannot tell whether its state is the newest. |
| The nodes hand their states to the ledger when a grant is freed | Up to 64 KiB a stage in the log. A machine that is back within a second keeps its grants, so nothing would be handed over. |
| The ledger names the one node that has the newest state | A fallback runs without a controller, and in a drain two nodes run. |
| **The ledger lists every node that can have run the stage, with its times. The new keeper asks them all, and takes the newest.** | One stored field, and one message that a controller passes on. The stage's node copies two states in each frame, which we have not timed. |

Three rules make it safe.

1. **A return is proof.** A witness remembers the last states that came back to it, with the instant at which the keeper had them. A state that it has made counts only if its deadline is later than the newest return.
   So a lost result does not live on, and a state follows its chain also while the line stands still and no turn runs.
2. **A witness that cannot speak must not matter.** If it is silent or has restarted, and had a grant later than the newest return, the state begins anew and the sink is told. An old state would be worse.
3. **The keeper's choice between two copies follows from their names.** It prefers the node that made the state before, so in steady running the preferred copy waits for nothing.

A node's last state may be one whose result never arrived. Nobody can know, so it counts. A tracker then misses one reject, where the other choice could repeat one.

## What went wrong on the way

| Guess | What happened | Now |
|---|---|---|
| One entry for each node is enough. | A chain came back to a node that had died earlier. That node looked as if it had had the stage all along and lost its memory, so the state began anew in 8 of 8 runs. | A node's last stay is listed apart from its earlier ones. |
| A stage with state can be kept off its sink's host. | The pilot's loop then needs 36.4 ms of its 33.25. | A spec could at first ask for that host by name, and now gets a copy on another machine ([N1331](bugs/n1331-both-copies-on-one-machine.md)). |
| The simulation's kills would hit keepers often enough. | 3 states met a loss of power in 150 seeds. | Kills that aim at a chain with state prefer its keeper. |

## What it costs

A keeper waits up to 2 s for a silent witness, and the chain gives no result meanwhile. That takes a second failure. The simulation allows those cycles, and only then.
[N1330](bugs/n1330-the-other-turns-state.md) has what the keeper does when rule 3 is not enough.

## The rules in 0.7.0

### Chains of release 0.5.0

A chain that release 0.5.0 has admitted so gets its copy after the upgrade, in a change by the author `cluster`. That loses no frame, and the state goes on.
It waits until the chain runs, has had real frames, and is in no open or timed change. Its trial lasts until the next real frame. If the copy does not fit, the cluster tries again every minute, and ten minutes after a change has failed.
Until then the chain runs as it is, `status` names it as `without_state_copy`, and it loses its state with that machine. Once it has the copy, a spec that is impossible with one needs `--interrupt`.
