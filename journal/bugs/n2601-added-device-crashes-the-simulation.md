# N2601: an added device crashed the simulation

**It showed** in `simulation --seed 143 --controllers 5 --mix --passive`. The product was not at fault.

**Cause.** Storms add hosted devices. When a host fell silent to one of those, `Breakdowns::note_silences` looked for it in the plant that the run began with, and used the empty answer as an index.

**Fix.** It looks in the present plant.

**Test.** `tests/simulation/added_device_test.cpp`.
