# N1106: every frame of a fallback was late

Found by `--passive --drills --with attached`, seed 120002080 on 3 controllers.

**Symptom.** After one server died, a protected chain delivered nothing until a controller had replaced its grant.

**Cause.** The fallback ran the first stage again, and claimed the pacer only after that. Its twin had sent by then, and a small message rests the pacer for most of a period.

**Fix.** A fallback's job claims the pacers that follow it (`Pacers::claim`).

**Test.** `SharedPacer.GoesToAFallbackThatBeginsWithAJob`.
