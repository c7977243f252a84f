# Words about the path were told outside their stint (N2801, N2803)

**Found by** an outside check with real processes, which drained the hosts of PLCs whose sinks had `watch_path`.

A word about the path asked only whether the present instant lay in one of its host's stints. A part's word also waits for the host before, and is of an instance of that stint.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `deliver_at_us`, the next host said `nothing` before the former had told its last held result. | It did not wait for its window to begin. | It does. | `TriggeredCamera.N2801…` |
| That word had `may_have_skipped`, though nothing was missing. | A message says how the path does at once, but its manifest is counted only after the hold. Until then the word had the place of an earlier stint, which that program need not know. | It has no place until a manifest of this stint has been counted. | The same |
| A host that got its sink back after 1 to 2 s first said `lost`, of an old instance. | The silence since its last stint ran out before the new one's first message. | Only an instance of the present stint is told of. | `TriggeredCamera.N2803…` |

Both tests fail without the fix. Six drains with real processes, on a busy machine, changed a sink's host 23 times. They had 10 words out of order and 7 false doubts before, and none after.

**What it costs.** At a change of host nobody tells of the path until the former host's window ends, which is about as long as `deliver_at_us`. That host cannot fill the gap, since the new instances do not pass it.
