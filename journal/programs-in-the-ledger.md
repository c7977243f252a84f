# A program's death is a silence

[sick-programs](sick-programs.md) adds the programs that fail or hang without dying.

**The problem.** A stage of an attached chain can only run where the operator has started its program. The program can die
while its node and all its links stay healthy, and then only its own chains may move.

## What a program is to the ledger

| Option | Why not |
|---|---|
| A label that comes and goes | Labels belong to the plant. Each start of a process would be a plant change, which reloads every planner and sends every agent a new table. |
| A third kind of part | Every table by part, and every walk along a path, would pay for it, also with no attached chain. |
| Narrow the stage's `on` to the ready nodes before planning | One function, and my first idea. But the planner then takes a program's only node for one that the topology has no way around. It would admit a protected chain with no fallback, and never add one when a second copy starts. |
| **A small table by node and name, with the same conditions as a part** | Chosen. |

A grant was already ranked by its worst part. Now it is ranked by its worst part or program, and the rest follows with no
rule of its own: displacement, the second grant, fallbacks, promotion, priorities and revocation. To the planner, a node
without the program is closed to that one stage.

Programs travel in the heartbeats, which go to every controller, so a new leader has the evidence. The leader's verdicts on
them are in the same command as those on parts. A node that comes back therefore never looks healthy with the programs that
it had before it died.

**Why not failed at once?** A closed socket is certain, unlike a silence. But a chain whose program runs on one node only
would be revoked by each restart of that program, or of its agent. So a program is suspect at once, which starts the repair,
and fails after 0.9 s, as a node does. One that is back by then has lost only its own downtime. The agent says when the program went, so an
election does not start the two seconds again.

With six agents on a loaded machine and a 50 ms period, ten killed stages were each seen in the chain's status after 10 to
20 ms. The chain was `running` elsewhere after 340 to 450 ms, which includes a first result over a path planned for 40 ms of
jitter on each hop. With no other copy it was revoked after 0.93 s.

**The agents must agree.** At first only the ledger took a fallback to be carrying once a program had gone. The agents
switch on a link's silence, and the links were fine, so the status said `running` while nothing arrived. Now the program's own
agent sends the same notice upstream as a neighbour would for a dead node, for that program's grants only.

**One rule did not carry over.** A fallback goes on carrying until the chain would survive its node without it, since a dead
node's links are reported one by one. After a program's death, another stage may rightly stay on that node, and the old grants
were then held for ever. A random test of programs that come and go found that in 6 of 200 seeds.

## Sources and sinks

No repair can help a chain without them, and its place must not be lost while a camera is being changed. So it keeps its
grants, and is `admitted` with `source_missing` or `sink_missing`. A new grant starts only once a result has passed it, which
would have held up a drain for as long as the camera was off. An idle chain has nothing to lose, so its old grant goes at once.

## Processes

A process takes one frame at a time. With one process on a node of four lanes, the planner could prove four chains whose
calls all wait for each other. A warning would have left the proof false by default, and asking for a process for each lane
would make the first example need four copies of a script. So processes are a capacity: in each slot, the chains that may
call a program number no more than its processes. The planner heeds that, and the ledger rechecks it in log order.

Fallbacks count in full there, though those for different failures never run together. It costs nothing once a program has a
process for each lane. If some processes die and others live, chains keep their places and need attention
(`short_of_processes`); they are not moved.

Offline there are no agents, so every program counts as ready everywhere, with enough processes.
