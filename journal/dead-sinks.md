# Counting cycles at a sink that has died

Partly superseded by [roll-call](roll-call.md#counts-that-never-fall): presumed losses are no longer taken back.

## The problem

Sinks count, and controllers asked them only when a client did. With the sink's switch killed, a chain showed 198 of 198
cycles on time at the one controller that had been asked before, and was missing at the other two, although it had just
been revoked. After a 400 ms restart the three said 394, 198 and 199 cycles, all on time. A paused agent took its misses
back on waking, since it could not know when the duty had ended. So the worst outages were the ones that left no trace.

## Options

| Option | Verdict |
|---|---|
| Put the counts in the ledger | Survives everything, but writes a row for each chain to every disk, again and again, for something that decides nothing. |
| Let the ledger count what was due, and call the difference lost | After `down` and `up`, all earlier cycles would be lost ones. |
| **Every controller keeps each process's last tally, and counts only the time in which a sink had no process** | Chosen. |

Tallies go to all controllers, so that no count falls when another one is asked. They are also fetched unasked, at most
twice a second and more rarely as rows grow. The blind time starts when the neighbours last heard the process, which is in
the log and so the same everywhere. It ends with the duty, or with the next process's first table.

The cycles between the last tally and the death were counted by no one who can tell. They are left out: calling them lost
would add up to a whole interval to the outage, and calling them on time would be a guess.

The same three faults now give a gap of 97, 42 and 101 cycles, the same at each controller. `tests/e2e/test_losses.py`
keeps it so.

## A whole machine

When a machine with ten agents was destroyed, revoked chains showed gaps of up to 3.7 s, though the verdict had taken 0.9 s. An agent whose
neighbours all died with it has no witness, so its blind time began at its last tally, which on the site is seconds old. It now begins when the last
failed link fell silent. We found the mechanism by reading, and a unit test has it; the run was not repeated.

## Counted twice, or not at all

The check from outside saw one chain count 229 cycles too many, after all controllers had lost power in the middle of its move. No check bounded a count
from above. The simulation now adds up what each chain was due by the ledger's history, and holds the sinks' counts against that from both sides.
I expected a rare case, and **121 of 5,000 storms were wrong**.

A sink counts a duty until it hears of the end. Two things went wrong when that news was late. The sink had folded its good cycles into one sum, and could
take back only misses; it now keeps its last 64 runs of equal fate. And the ends lived only in the controllers' memory, so after a restart nobody could tell it.

| Where the ends live | Wrong storms | Verdict |
|---|---|---|
| Each controller's memory | 121 of 5,000 | The old design. |
| Also passed between controllers, and in a file of each | 3 of 5,000, and 2 of 30,000 after more patches | Built and dropped before it was committed. A controller that installs a snapshot skips the ends in between, and each patch was another copy of what the log already does. |
| **A ring of 250,000 in the ledger** | 0 of 30,000 | Chosen. It costs a new format of snapshot. |

I had kept the ends out of the ledger for the same reason as the counts: they decide nothing. But an end is one small row for each change, not one
for each chain twice a second, and it follows from the log alone. The counts of dead agents stay outside, in a file of each controller's own. It is written
when a sink dies, now and then, and at exit. As a side effect the counts now go on after `down` and `up`.

200,000 storms then had five chains one cycle short. After a change of leader a sink's clock can be a few milliseconds ahead (0.2 to 15 ms in those), so
it believed that it had got the grant after the first period began, and left that period out. A grant that is still installing has sent nothing, whatever the clocks say.

The history checker's own bound was wrong once, in a quarter of the runs of one seed: it took a chain to be due only while it held a
grant. A displaced chain that has given up its dead grant is still due until it is revoked, for up to 0.8 s. The excess in the
kept records was 13 to 64 cycles, and each of those chains is within the corrected bound.
