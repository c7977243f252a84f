# N3025: a restore made a PLC's former host tell parts a second time

**How it showed.** A drain took a triggered chain's PLC to its other host. A little over a second later, a backup from before the drain was restored. The first host then told 19 parts as `lost` that the other had told as good.

**Cause.** A host learned in two ways that another had had its sink: from a new stint, or from a gap between the instances that it looked at. The backup's stints do not show the other host. And a host that gets its duty back catches up on the last 2 s, so a shorter absence leaves no gap.
The pact rightly kept it from telling those instances. But it went on with its old count of parts, and took each later part that the next manifest named for untold. So it takes a restore within about 2 s of the change of host.

**Fix.** If a host that has been telling must leave out an instance of its own stint because another may have served it, it drops its count (`PartWords::note_rival`). Its next word has `may_have_skipped`, and it names only the parts of instances that it has told since.

| Option | Against |
|---|---|
| Drop every count at a restore | A host that has served throughout would raise a false alarm, and lose tags that it knows. |
| Do not look at such instances, so that they leave a gap | After a gap a host takes up the count that it was last handed, which may be from before the backup. |
| Drop the count at any instance that another host may have served | A late host could no longer hand its count on, nor could a new one take it up after a false alarm (N2584). |

**Test.** `TriggeredCamera.N3025*` has 24 restores, at various times after the drain. Without the fix 9 of them told a part twice or out of order. With it, none of 300 did. It was not run again with real processes.

**What may be left.** Two narrower cases were found by reading, and are not shown. In both the host's old count can survive the restore.

- The restored stint had only just begun when the host lost the sink, so it has told no instance of it, and the other host's newer count has not reached it.
- The restored stint is already over when the host catches up, as with a backup from the middle of a move. It then hands its old count on.
