# N1530: a put made an untried model pass

**Found by.** An independent tester, which is a model.

**How it showed.** On a stopped line, a put of another `release_us` cleared `untested` of a model that never had a frame. `apply --prune` then retired the old chain.

**Cause.** A program counted as unchanged, and so as tried, unless it had failed for the committed version.

**Fix.** One function, `has_passed`, says whether a program has answered for a version. It serves both a version's later grants and its successor.

**Test.** `Untried.N1530…`. It was seen to fail without the fix.

**What went wrong on the way.** At first every untested source and sink was tried again. Three tests of the agents showed that a sink behind a stage that mostly skips, or a graph's broken camera, then held up every later change. So once a committed version has given a result, its unchanged sources and sinks are not tried again, nor its unchanged stages that have not failed. At first those left `untested` with the next put, though they had not answered.
A checklist now keeps them as `excused`: the status names them until they answer, and no trial waits for them. `Skipping.N1530…` failed without that.

**Cost.** A change of a chain that has never given a result stays in its trial until its programs answer, or an operator commits it.
