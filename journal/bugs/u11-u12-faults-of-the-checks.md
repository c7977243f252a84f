# U11 and U12: two faults of the simulation's checks

**Found by** the simulation, in seeds 160002856, 160009396 and 160005496 of 0.5.0. A review guessed both causes. U11 showed again in `--passive` seed 200002068 of c15982e8.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| U11 | More cycles were counted than were due. | A changeover took the room of a chain that it retired, and was cancelled before the agents had heard of it. They had carried every frame, and each counts. The check allowed an interlude only for the grants of that revision, and there were none. | It allows each cycle of that interlude once, as for any other. |
| U12 | A program was blamed for a frame that it had answered well. | Two specs ran different models on one node. The check held the blame for one against the answers of the other. | It compares the program's name too. |

**Tests.** `TracedSeeds.U11…` and `TracedSeeds.U12…`. Each failed with all eight of its seeds before. The first also requires that no more cycles count than periods have passed.

**What is left.** The README's U12 also stood for a delivered frame that was listed as dropped, in seed 147001898 of an older commit. That is not traced.
