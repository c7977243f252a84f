# N1558: asking for many states lost them

Mended. Found by an independent tester, which is a model.

**Symptom.** A machine that kept 80 states of 64 KiB lost power. Over a management link of 100 Mbit/s, 20 to 69 of them began anew.

**Cause.** Each chain asked again every 100 ms, and each question got two whole states for an answer. The backlog grew, and after 2 s the witness counted as silent.

**Fix.** An agent has only 256 KiB of answers outstanding, and asks again only when a slow link would have brought them. A witness paces its answers, and sends one state for each stage. It is silent only if it answers nothing at all.

**Test.** `LinkOfMbps.N1558*`.

**Cost.** One witness gives back at most 90 states of 64 KiB a second, however fast the network is.
