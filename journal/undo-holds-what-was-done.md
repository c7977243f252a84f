# An undo holds what was done, and leads to what has run

Three rounds of testers found undo files that took back too much, too little or the wrong spec. Each fix had looked at what a command asks, and at the newest spec in a status. Two rules replace those cases.

1. **An undo holds what its run has done.** A run corrects an open change, or continues an earlier run's draft, only by an item that differs and has had an effect. This is worked out before anything is sent, when
   every item is taken to succeed, and again at the end. So a run that is cut short still leaves a file that covers all it may have done.
2. **It leads to the last spec that was committed,** whether the run is immediate or timed. The ledger has that spec, and after an interruption the history has it.

The bugs were [N1668](bugs/n1668-second-run-halves-undo.md), [N1671](bugs/n1671-undo-of-a-correction.md), and N1976 to N1978.
