# The converter: old rules leave the live ledger

## The problem

A log of 0.2.0 to 0.4.0 holds commands, and up to 100,000 of them follow the snapshot. They lead to the right ledger only by the rules that first decided
them. So the ledger of 0.4.0 asked `has_rules_of` at 136 places, and kept every bug that it had fixed. It also mended the grants of older releases while it
ran. The life cycle could not be rewritten with all that inside it.

## Options

| Option | Why, or why not |
|---|---|
| Ask for a clean stop that writes a snapshot | The released programs do not write one, and a crashed cluster must open too. |
| A second program, which users run | Users copy one binary. And a converter that looks at one directory cannot know which of its last entries were committed. |
| Convert each directory when it is opened | Three logs end at different places. The members would differ, or would need a new epoch and a new way to choose the best log. |
| **Agree on the old log first, and convert inside the controller** | Chosen. Raft does not look into entries, so its cold start chooses the log, and every member converts the same prefix. 0.2.0 did this for the data of 0.1.0. |

The frozen code has its own namespace and no folder of `src/` among its include roots. I cut it down by linking a program that only replays, and deleting
what the linker discarded, and then what no other line named. That took it from 16,168 lines to 14,400. I had guessed at half. But replay needs all of the
ledger's rules, the booking sums and even the proof, which the rise to feature version 3 runs. It is compiled eight files at a time.

## Grants that 0.4.0 would have mended

0.4.0 let a grant without a proof run until a new one did, so that no cycle was lost. After a planned stop nothing runs, so the converter takes such a grant
away at once, and the chain is repaired like any displaced one. The live ledger therefore needs no mark for them, and refuses any overbooked snapshot.

## Changes that were under way

| Option | Why, or why not |
|---|---|
| Refuse to convert until they have ended | The old cluster may be gone, and a put can wait for days. |
| Abort them all | A confirmed put would be lost. |
| Begin them all again | A chain that had switched would go back to a spec whose room is gone. |
| **Keep each chain as far as it had come** | Chosen. A change can already hold candidates that have switched beside those that have not, for superseding. |

An old spec that has no room left becomes a committed version with no place. That is how this release treats a retired simulated chain, and it keeps the
undo that 0.4.0 promised, which an interrupting change would not. The "sequels" of an undo, which set an ended timed change again, are dropped.

## Checks

| Check | Result |
|---|---|
| The 64 recorded logs | Each entry gives its recorded hash. |
| The 17 stored directories and backups, beside what 0.4.0's own code makes of them, before the life cycle changed | 12 were equal byte for byte. Three lacked only a field that had been removed. The two with unproven grants differ as described above. |
| Each recorded log cut at 150 places, converted, audited, and its changes ended | Passes. The test uses 8 places. |
| A log of 100,000 decisions with no snapshot, and 8,092 chains; three controllers on six busy cores | Converted 4.7 s after the start. All chains ran. |
| Clusters of 1, 3 (with TLS) and 5 controllers, `down` with 0.4.0 and `up` with this release | All ten chains ran. The way back from `before-upgrade-1/` worked with three. |

## What I got wrong

- I dropped only the grants that the rise to version 3 had marked. The cut logs showed that it marks none that is draining.
- I mended with the wall time of the last replayed entry. A ledger that has replayed none has no wall time, and then writes no history. So the same data
  converted differently from a log and from its backup, and two members could have differed. The time now comes from the tables. As a precaution the
  indexes are made anew as well.
- My copy of the notes' struct held its rows directly, where the original had a pointer. That is another encoding.

## The rules in 0.7.0

Up to format 4 an entry is a command, and means what the rules of its own release made of it. Those rules are in `converter/`, which is linked into the one program.

| Part | Does |
|---|---|
| `converter/frozen/` | Replays. It is the ledger of 0.4.0 without what replay does not need. It includes nothing of `src/`, and is never edited. |
| `converter/import*.cpp` | Make today's tables from the frozen ledger's last state. They are the only code that must follow when a stored struct changes. |
| `converter/old_ledger.h` | Is all that `src/` sees of both. |

A controller that starts on an old directory goes through these steps, or for format 5 the first two. After a crash it repeats those that it had not finished.

1. It copies its files to `before-upgrade-N/`, and then begins a log file of format 6. From then on the old release refuses the directory.
2. The members agree on the old log as on any other, by a [cold start](../docs/internals/storage.md#quarantine). So no confirmed entry is lost, wherever each log ended.
3. Each replays the committed old entries (`server/conversion.h`), and raises the result to feature version 3.
4. It takes away every grant that has no proof or does not fit, which releases before 0.4.0 could admit. Where two chains hold the same room, the older grant
   stays. A chain that needed such a grant is displaced, and the leader repairs it as usual.
5. It imports the result, and saves that as a snapshot.
