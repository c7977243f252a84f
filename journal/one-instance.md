# Switching a spec at one instance

This supersedes the overlap of [grant-lifecycle](grant-lifecycle.md) for attached chains and for changes that keep their source. [one-change](one-change.md) supersedes its trial and its undo.

## The problem

A new grant started by itself, and the old one stopped when the ledger had heard of that. The overlap cost nothing while frames were
simulated. With real programs a trial as a mill's engineer found what it does cost:

- A change of `program` in the chain's own slots gave both versions each frame on one lane. Both overran, so the new grant never had the good
  result that it waited for, and 3,032 cycles in a row were lost.
- A change of size and phase gave the source two turns in a period. Eleven numbered frames vanished in three moves, and no count showed it.
- The sink got v1, v2, v1, v1, v2.

## Options

These were compared on paper, by looking for the interleaving that breaks each. Only the last was built.

| Option | Commits | What breaks it |
|---|---|---|
| The source switches by itself when its probe is back, and reports it | 2 | The ledger frees a grant that it has as not started when a put supersedes it, or when its agent is out of touch. The source may be on it by then. It cannot work for several sources either. |
| The ledger names the instant, and frees the old grant by the clock | 2 | A source that hears late sends on a grant that is gone. A margin that covers an election would hold both grants for 2 s in every move. |
| Both release for as long as the source is in doubt | 2 | That is the overlap again, just when a controller has failed. |
| The old grant sends "not mine" in each period that it gives up | 2 | It mends only the counts, and the sink cannot tell that news from a lost frame of the new grant. |
| **The ledger names the instant, and holds the old grant until the source answers** | 3 | One commit more, and a put must wait while the answer is out. |

Somebody has to stay valid in doubt, since neither side can know what the other has heard. Holding the old grant is the choice that also gives
the trial: it is still there to go back to. The instant travels in the fields that timed changes already had, so a timed change of an attached
chain now only enters the same trial at its instant.

Simulated chains that change their source keep the overlap. They share no slot, no program sees their frames, and an old source that hears
late could only lose cycles. The benchmark's moves draw new ends, so they do not pay the third commit.

## The trial

There is no room for a shadow run on a full lane, so the trial uses real frames. Those that the new program spoils reach the sink with their
cause, and are counted. The sink's agent judges, because it alone knows the cause. Its time runs only while the source's probes keep coming,
so a source that has not heard of the switch is no evidence. Three bad frames would be 30 ms at 100 Hz, and a model's first calls are often
slow, so it has half a second or three periods, and a deadline.

An old sink must not count the periods after the instant as missed before it hears where the source really switched, since counts never fall.
It holds those back. The new duty is then dated at the source's own word.

## Measured

On a shared machine with a load of 50 to 75 on 32 cores, with real processes, once each:

| Case | Before | After |
|---|---|---|
| Another program on a full lane | 3,032 cycles lost, and no end | 0 of 71; the sink got v1 34 times and then v2 42 times |
| Three changes of size and phase | 11 frames vanished | none |
| Two chains swap a model with no memory for both | a gap of 530 ms that no count showed | 52 cycles of 10 ms counted; the refusal names the way |

`tests/agent/changes_test.cpp` makes 1,000 random changes of eight attached chains on two nodes of one lane, in virtual time, with news that is
up to 250 ms late. With 25 seeds, every frame was heard once and in order, and no lane ran two turns. A run has about 15,000 frames, and
another 1,400 puts are refused for room or put off for a trial.

## What I got wrong

- A source that heard late stopped at the start of the cycle of its next release. The new phase could lie before the present in that cycle,
  and the frame was lost. The simulation found it in 3 of 120 storms. It now stops at the next start of a cycle.
- With a longer new period the sink cannot tell from the first new frame where a late source stopped. It dropped one old result in 2 of 8 runs of
  1,000 changes. A late source now keeps the old spec up to the cycle of the new one's first release, so there is one answer.
- I left a chain's first grant out, since it has nothing to take over from. But it releases before the ledger knows, and a second put freed it
  with frames on their way: 41 of 200 runs of the simulation. A first grant now has its trial too.
- The new grant's first turn comes a period ahead, so with a longer period it came before the old grant's last.
- I then left out a first grant whose programs had not attached yet, which is the usual order of things.
- A sink that heard nothing around a change of period passed from one spec's cycles to the other's and back without end. It now tells one
  cycle before it passes on again.
- A repeated `Install` that came with a probe's answer kept a new chain from starting at the release that it had reported.
- A trial asked only for the results of the grant that was probed. With its program hung, a graph's fallback gave both sinks 18 good results, and
  the put was taken back. Lines and failing programs had the same fault, hidden by a repair that came before the verdict. A fallback's result now
  passes its twin's trial. Outside a trial it does not count, because a move must show that the new path itself works.

## What cannot be had

Results are told in order. If the new spec's first deadline comes before the old spec's last result, that first result is late.

[Every frame](every-frame.md) has what came later: two cameras, the cycles of a trial that is cut short, and changes on full nodes.
