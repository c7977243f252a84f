# N334: a fast model could never pass its trial behind a slow one

**Found by** an independent tester that is a model. Release 0.3.0 has it too.

**How it showed.** A model of 0.8 s was replaced by one of 5 ms, with a deadline to match. Each try was taken back, with "its frames were lost on the way".

**Cause.** Results are told in order, so the new ones waited for the old spec's last (K44). The trial's length counted only the new deadline.

**Fix.** A trial lasts longer by as much as the deadline has shrunk, unless a stage or a source has failed its last frame.

**Tests.** `SlowModel` in `agent_test`.

**Cost.** Such a spec whose frames are really lost keeps the chain for that much longer.
