# N1103: a former host counted a delivered cycle as lost

Found by `--passive --haste`, seeds 120000358 and 120000366.

**Symptom.** A healthy chain missed one cycle.

**Cause.** A drain had named the instant at which the duty would pass to another host. A change ended that duty sooner, and only the new host was told.

**Fix.** All of the sink's hosts are told then (`Outlet::tell_duties`).

**Test.** `Hosted.AChangeThatOvertakesTheDrainOfTheHostLosesNoCycle`.
