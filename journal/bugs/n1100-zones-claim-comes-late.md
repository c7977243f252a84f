# N1100: a zone's fallback found its reserve taken

Found by `--dark-zone`, seed 148 on 3 controllers.

**Symptom.** A simulated chain lost two cycles with its zone, though its `gap_us` was 0.

**Cause.** One witness waited for a stall to pass, since its neighbour had just lost the controllers. Another switched at once, and a fallback for a single node took the slots first.

**Fix.** Where a zone's fallback has a hop, a simulated frame that would yield to it waits for its claim (`ReserveArbiter::may_be_overruled`).

**Test.** Only that seed of CI. It has no scene of its own.
