# N1107: the end of one sink's duty woke another sink

Found by `--passive --with attached`, seed 120002047 on 5 controllers.

**Symptom.** After an abort, a graph's PLC heard of four cycles on two hosts.

**Cause.** An agent applied the end of a duty to all of the chain's sinks, also to one that had left it. That was read from the code, since the seed meant another run by the time of the fix.

**Fix.** A hosted sink without the duty ignores it (`Forecast::end`).

**Test.** `Forecasts.TheEndOfAnotherSinksDutyDoesNotBringBackASinkThatHasLeftThisHost`.
