# Failed syncs, unreadable blocks, and two tricks that went

## After a failed sync

Linux marks the pages clean and keeps their content. A new process reads the record, syncs the file, is told that all is well,
and confirms more behind a hole. It was shown with a lone controller on ext4, on a loop device whose backing store was full for a
moment: after a remount it could not start.

| Option | Verdict |
|---|---|
| Drop the cache with `posix_fadvise`, then read | It is only advice: a page that someone maps stays. Not tried. |
| Write the tail past the mark again, in place | It trusts the file system's own state of blocks whose write failed. Not tried. |
| Go on in a synced copy of the last log file | It assumes nothing of the old file. It costs one write of about 16 MiB at most, at a start. |

With the copy, the same run started after the remount and had the record whose sync had failed. The test in the repository zeroes
that record through a descriptor of the old file, since CI has no loop devices.

## Unreadable blocks

`EIO` stopped a member that its peers could have repaired. Now one function reads every stored file, and gives zeros for blocks
that it cannot read. Checksums then find the damage, so `recover`, `init --replace` and the notes need no rule of their own.
Zeros after the last record look like the unused end of the log, and the mark may lag. So an unreadable block there counts as a
loss. The tests replace `pread`; no real bad sector was tried.

## Deleted

- **The polled `O_DIRECT` writer** was a second way to durability, chosen by the load average, that no power-loss test covered.
  It had gained 0.1 ms; that was not measured again.
- **A follower of three that commits by itself.** Twelve alternating runs of `bench --part waits --part rate` on the steelworks,
  with four agents, on a machine with a load of 20 to 30:

  | | Wait until admitted, p50: median of the runs (range) | Decisions a second |
  |---|---|---|
  | With it | 2.48 ms (0.85 to 3.65) | 16,400 (12,300 to 17,800) |
  | Without | 2.54 ms (0.91 to 4.73) | 16,300 (12,200 to 17,500) |

  The noise is far above the difference. On a quiet machine it had saved 19 µs. Between machines it would save a round trip, which
  was not measured, and it did nothing for the five controllers that we advise.

## The rules in 0.7.0

| Found at the start | Taken as |
|---|---|
| A bad last record, past the mark | A write torn by a crash. Nobody was told of it, so it is dropped. |
| A bad record that the snapshot covers | Harmless. It is logged, and the files are rewritten. |
| Any other bad record, a short or missing file, a bad snapshot, a block that cannot be read | Damage. What precedes it is kept, and peers supply the rest. |
| Damage at a lone controller | An error. Nothing is changed; restore a backup or run `recover`. |
| A later format | An error. |

A damaged member remembers that it is, across restarts, until it has caught up. A full disk or a failed sync stops the
controller, and the write is never confirmed. After a failed sync Linux still serves the lost bytes from its cache, so every
start copies the last log file and syncs the copy. That takes up to 16 MiB of free space, or more after a large entry.

The store assumes that a sync is honest, and that rewriting a sector does not harm the bytes in it that stay the same.
The mark is not synced itself. So if the last record decays, and power was lost before the mark reached the disk, it is
taken for a torn one. Peers cover that case; a lone controller loses the record.
