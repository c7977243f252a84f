# Counting cycles at a sink that has died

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
