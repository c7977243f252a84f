# N1563: a timed change lost a state with no `interrupt`

**Found by.** An independent tester, which is a model.

**How it showed.** A put raised `state_bytes` after a timed change was set. At the time the state no longer fitted. U26 is its sibling: a chain was moved to an earlier phase before it said `running`, and lost a frame.

**Cause.** A put was checked only against the committed version, and only once that had run.

**Fix.** Each switch that a put makes possible is checked: from any version that is kept, from a spec on trial to a timed one, and from the put to the timed spec.

**Test.** The two `Evidence.N1563…` and `Evidence.U26…`. They were seen to fail without the fix.

**Cost.** Such a put is refused unless it has `interrupt`.
