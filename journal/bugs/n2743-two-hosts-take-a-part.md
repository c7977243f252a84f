# N2743: two hosts took a part before the camera's first stint

**How it showed.** In `simulation --passive --triggers --with attached --seed 7149 --controllers 5`, `push` returned true on both hosts.

**Cause.** A chain came back to a camera that it had left less than 2 s before. The ledger had dropped that camera's stints, so the new list began in the future. What lies before the first stint is anybody's, and each host that had had a turn of late took the part, to tell of it after a repair.

**Fix.** Before the first stint, a host takes a part only into a turn that it has open.

**Test.** `TriggeredCamera.N2743*`.
