# State, recipes and the time of a picture

## The problem

A pilot ran an eleven-line tracker as a stage. Each failover rejected one to four defects twice, a repaired chain met the state of an earlier stay on its new node
(the count went from 989 to 1,936), and in a drain two trackers' counts interleaved. The manual only said to keep no state.

What is wanted: the results that a sink hears come from one line of states. A planned move loses no frame and no state. A failure loses the frames of its gap, but nothing that the sink has heard of.

## Two facts that bound every design

1. **Only the sink's agent knows what the sink has heard.** A node can die between its answer and that answer's arrival, and with two copies of a stage the sink takes whichever comes first.
   So the state must travel with the result, and whoever runs the next turn after a failure must get it from there.
2. **A move without a lost frame needs one hand-over within one period.** The new node's first turn needs what the old node's last turn has left. To start the new copy earlier and let it catch up would
   take lanes that nobody has booked, and its states would be the old copy's only if the program is deterministic, which a GPU's is not.

The second also binds the schedules. If the new grant runs the stage a period earlier than the old one, no transfer is quick enough. A fallback that started late and then became the grant is such a case, as soon as the chain goes home.
So all of a chain's grants must run the stage within one window, and that window has to follow from the spec, since a proof may not depend on another grant.

## Options

Only the last was built. The others fell on paper, with the pilot's plant as the measure: 30 Hz, a detector of 8 ms behind a picture that takes 17 ms on its cable, and 4 ms of declared jitter on each hop.

| Option | For | Against |
|---|---|---|
| The state goes back to the source, and travels with the next frame | Nodes keep nothing. | The whole chain and the way back must fit one period. The pilot's chain alone needs 62 ms of its 33. |
| The node keeps the state, and hands it straight to its successor | The shortest hand-over, and no traffic between moves. | It does nothing for a failure, so the sink needs a copy anyway. The transfer is a burst that no grant has booked, and nothing keeps the two schedules within a period. |
| The node keeps the state, and the sink's agent hands its copy to a successor on demand | Any period would be admitted. | The same unbooked burst. A move loses frames whenever the schedules are far apart. A node must know whether its own state is still the newest, which is the pilot's second bug. Three paths, of which two run only in a failure. |
| The controllers carry it | No new path between agents. | A fallback must work without a controller. |
| Return hops beside a grant's own, added after the search | The chain stays a line. | Slots, the reserve, queues, loads, the audit and the export would each need to learn of them, and the search would not know of the window. |
| **The sink's agent sends the state back for every turn, as one more source of a graph** | One path, which every frame uses. It is booked, paced, protected and proven by the code for graphs. | The loop from the sink to the stage and back must fit a period. The state crosses each link twice. The chain uses up its deadline. |

The return leaves at the deadline of the frame before: `deadline - period` after the release. By then that frame's result has been told or is lost for good, on whichever grant. That one number is the window.
The keeper also checks that a result's turn began with the state that it still has. In steady running that never fails. It is what keeps the line when a repair takes another phase, or a change lets frames overtake.

On the pilot's plant the loop takes 22 ms from a server on the PLC's switch, and 30 ms from any other. So 30 Hz is admitted, also with protection or a standby, and 50 Hz is refused.
Two of those hops are the PLC's own cable, which the state never really crosses, since the PLC's programs attach to its switch's agent. A return that started at that switch would save 4 ms, but a grant's branches start only at devices.

### Decisions that followed

- **No node keeps a state, even as a guess** for when the return is late. A guess would save a frame now and then, but the proof covers the return anyway, and a second source of states is where the pilot's bugs came from.
- **A lost result takes its state with it.** The contract would let the next turn go on from it. But a tracker that has "rejected" a defect in a result which nobody heard never rejects it again.
- **The keeper saves its states in a mapped file.** Its agent's restart is a single failure, and revokes the chain. We first meant to let the stage's node offer its last state to an empty keeper.
  That is unsound with two copies, and after a revocation nobody knows which node had the chain last. With the file, standbys need no rule of their own. A write is a copy into memory, and the file is opened once, when the first grant is installed.
- **A state is kept under the time since which its chain has had one,** a new field of the ledger. Agents cannot tell a retire from a revocation, and only the first should begin anew.
- **A sink learns of a reset from a number,** the instance with which the line began. A flag would be lost with a result that the sink's program skips or takes late.

## What went wrong on the way

| Guess | What happened | Now |
|---|---|---|
| The planner's estimates would order the branches well enough. | With a picture of 2 MB the camera's branch looked tightest. Three tries of halving did not find a window of 3 ms, so the protected pilot was refused at deadlines of 100 and 110 ms, and admitted at 150. | One try with the state's branch first and no wait comes before the others. |
| Where the frame waits for the late stage does not matter. | It waited on the node, so the gap was the whole deadline: 400 ms for a deadline of 400 ms, at a period of 50. | It waits at its source, and that gap is 100 ms. If a fallback then has no time, the chain is planned again without that. |
| A chain that keeps its phase is safe from overtaking. | A request that has lost several races asks for a random phase, which was taken for the chain's own. We found it by reading. | A new spec takes the phase of the booked grants. |

## Params and the picture's time

Params are a part of the spec, which every agent on the path has. So they take no room on a link, and switch exactly where the version does. Their keys are sorted, so that a file saved by another tool is no change.

The picture's time travels as an offset from the release, in each parcel's head. That is 1 byte for a chain that has none, and 4 for most others. It is a difference on one host's clock, so it needs no agreement between clocks beyond the plant's.

## What it costs

[The figures](component-figures.md#state-and-params) are from a machine that others were using. Only a state of 64 KiB stands out from the noise, with about 0.5 ms a frame in both agents together, and
parsing 4 kB of params, with about 70 us in Python. A chain that uses none of it took 562 to 1,016 us in six runs, and 605 to 1,025 in six runs of the build before, which took turns with them.
So a cost below about a fifth would not have shown. By the code, such a chain pays one byte in each parcel, 72 in each turn's record, and a look at its stages.

## What the simulation found

In 700 new seeds with `--states --with attached`, with 343,811 results held against the one before, no count repeated and no state was lost. Three seeds failed otherwise.
In two the checker did not know that new params make a source a changed program. The third was [N970](bugs/n970-shared-slots-forgotten.md). Among the first 150, one showed that a graph which had lost a sink
got its standby back before a later chain got its only path. Neither bug needs state, which only makes graphs more common.

## What is not done

- At first the state was lost if the sink's machine lost power. [Witnesses](state-witnesses.md) mend that.
- A stage with state may lead to only one sink, on only one host.
- A chain whose declared jitter makes the loop longer than its period is refused, though its hosts may really be quick enough.
