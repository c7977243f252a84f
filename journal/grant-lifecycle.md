# Who decides that a new grant starts, and that the old one stops

For changes of spec, [one-instance](one-instance.md) supersedes the overlap that is chosen here. [one-change](one-change.md) supersedes its life cycle of specs.

## The problem

A move must lose no cycle, a repair must be quick, and `running` must be true when it is said. The starting design has the
controller collect an acknowledgement from every hop, commit a switch, and tell the source. Reading the reference
changeover showed a catch: a move there draws a whole new chain, so the source and the sink change too. "Switch the
source" is really a hand-over between two agents that may be connected to different controllers.

## Options

These were compared on paper, by counting messages and by looking for the interleaving that breaks each. Only the last
was built.

| Option | Commits before the first frame | Messages to controllers for each grant | What breaks it |
|---|---|---|---|
| Controllers collect acknowledgements, then commit a start | 2 | 6 or 7 | `running` is committed before the source has heard. If its controller dies then, the status lies. Acknowledgements have to be gathered across controllers, and again after an election. |
| The source probes the path and switches by itself, old grant off, new grant on | 1 | 2 | It only works if both grants have the same source. And a newer PUT could supersede a grant that the ledger thinks has not started, after the source has already dropped the old one. |
| Commit a switch at a future instant | 1 | 0 | A late install loses cycles, and the margin that prevents it is added to every outage. |
| **The source probes and starts by itself; the old grant stops only when the ledger says so** | 1 | 1 | Both grants carry frames for a few milliseconds. |

The overlap is free, because both grants hold capacity anyway. It also makes superseding safe: a grant that the ledger has
as `installing` can be freed at once even if its source has in fact started, since the old one is still running.

My first sketch had the source report "drained" too. That is not needed. Freeing a grant early can never overbook
anything: each agent takes the removal before any later grant for the same slots, and a new grant cannot start until that
agent has it. So the ledger frees by plant time alone, from the time stamp on each log entry, and a dead source cannot pin
capacity. A wrong clock can cost cycles there, never capacity.

## One rule instead of five state machines

Moves, rescues, standbys, the return after a false alarm and drains began as separate transitions, with a role on each
grant. The list of combinations (a drain of the standby of a chain that is moving when its node fails) grew faster than I
could check it. `settle` replaced them: rank the grants by the health of their paths, then by whether they run, then by
age; keep the best; release the rest when the kept ones run. Roles disappeared. One field had to be added, `twin`, after I
found the case where both halves of a pair are suspect, get a new pair, and one old half recovers: the two best grants are
then not disjoint.

Age as the last tie-break is what sends a chain back to its own grant after a false alarm. Staying on the rescue grant
would have been simpler, but "healthy chains keep their grants" would then be false on any busy machine.

## Counting at the sink

Counting by grant needs special cases for every hand-over. A duty ("one frame in each window of one period, from this
instant on") needs none: it does not care about the phase or about which grant brought the frame, so it changes only when
the spec does.

## What I got wrong

`?wait=running` first answered with whatever status the chain had when the wait ended. The history checker's first run
showed a put being answered with another client's spec. It now gets the last status of its own generation.
