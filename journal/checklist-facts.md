# Agents report facts about single programs

## The problem

In release 0.4.0 the sink's agent judged a whole spec. It decoded marks that were packed into each message, guessed which new stage replaced which old one, and asked whether
the results had become worse. That was 700 lines, in which 35 bugs were found, and ten were still open. A model that was never called could pass (N240, N346, N323),
and three late turns of a stopped camera could fail a sound one.

## The design

The ledger lists what has to be tried. The carrier turns each turn and each arrival into an `Observation`, and `agent/checklist_facts` counts those for the entries
whose node is in its own agent. It reports `passed`, `failed` or `idle`, and only the ledger draws conclusions. A message now says just whether it holds a real frame,
a stage's skip or neither.

| Question | Answer | Why not the other way |
|---|---|---|
| Is a turn that waited behind a slow call a bad answer? | No | One slow first call would fail a model three times over. |
| Is total silence at a sink a failure? | Yes, after a deadline and a second, once the sources have confirmed | A source that skips says so, so silence means loss. Counting single lost cycles would fail a stopped line for stray losses. |
| Does a turn count for each grant that shares it? | Yes, within a version and a node | It is the same program on the same input. The arrival tries the grant's own path. |
| Is a camera that is always late idle? | Only if it is one of several | A line would say `running` with no result, or a graph would never start. |

## What it gains

One line with a period of 50 ms and a deadline of 1 s, on real processes, on a busy machine. The releases took turns, three times each.

| | 0.4.0 | Now |
|---|---|---|
| From a put on another node to `running` (15 puts) | 0.46 to 0.58 s | 0.44 to 0.48 s |
| From the put of a broken model to `failed_change` | 1.70 to 1.81 s | 0.43 to 0.45 s |
| Frames that the PLC loses to that model | 34 to 36 | 8 |

The agents of a plant with 100 edge nodes and simulated chains took 0.16 to 0.19 cores, against 0.16 to 0.18 before.

## What it costs

- A model that only skips passes, also as the copy to which a drain moves a chain.
- A line whose frames are more than about half a second and a deadline apart counts as stopped. Its drain then ends before the new node has had a frame, and says so.
- A fallback's results no longer pass a trial whose own stage fails.

## Wrong guesses

- **`idle` seemed harmless.** It let a drain that had found a broken copy finish as soon as the line stopped. Comparing the times of the last good and the last bad frame
  failed too: when the line starts again, bad news overtakes the first result. An arrival with three misses is now not idle while another grant's last real frame was good.
- **A sink was idle with its first word** if the camera's first turn came late, behind a slow spec. A broken first spec then said `running`. Only a run of words counts now.
- **A drain beside a join never ended, and we blamed the old verdict.** It [was a lost copy](bugs/n490-copy-overtakes-its-frame.md).

## The rules in 0.7.0

An attached grant lists the programs and sinks that have yet to be tried on it. The agent of each entry's node reports what it has seen
(`agent/checklist_facts.h`), and repeats that until its table shows it. Only the ledger draws conclusions.

| Entry | Passed | Failed, if it has not passed |
|---|---|---|
| Source | It has sent a real frame in time. | Three times it has failed, sent too much or died in its turn. |
| Stage | It has answered a real frame in time, with a result or a skip. | Three times it has failed, overrun, sent too much or died with the frame. |
| Sink | Its program has taken a real result in time. | It has died with one, and has died or been absent for two more. |
| Arrival | A real frame's result, or a stage's skip, has reached the sink's agent in time. | For a deadline and a second every real frame has missed, three at least, or no word has come at all. |

A source that stays away after a death fails like a sink. A turn that the host began late, or that waited behind a slow one, counts for nothing.
An entry is **idle** when it has had no real frame for a deadline and half a second, or three periods if that is longer. An arrival is idle when no grant of its version
has brought a good one for so long. No time counts while a source has yet to confirm its order.

### In the ledger

Each grant of an attached chain has a checklist. It lists the programs that have not answered on their node for this version, unless the same have answered for the
committed one, and the sinks behind them. A hosted device's node is its host. Once a committed version has given a result, its unchanged programs that have not answered are *excused*: they are named as untested, and nothing waits for them. A timed version's checklists are made anew whenever the committed version is replaced. An entry is *passed*, *failed*, or *idle* if no frame is coming for it.

A migration's result does not count as arrived if its path has lost an input of a join that the old grant still brings. So a drain waits for a path that loses an input, but not for a camera that has gone.
