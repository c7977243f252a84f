# N1086: a put was answered busy for ever

**Cause.** A new spec first tries its chain's own slots, and no search checks those for its programs. If its program was barred on that node, the ledger sent the plan back each time.

**Fix.** Since b2beb4be, a planner books no grant whose programs cannot run.

**Test.** `PlanRequest.ANewSpecLeavesItsSlotsIfItsProgramIsBarredThere`.
