# N740: many paced streams were late on a busy machine

**Found by** `bench/paced_streams.py 50x20`, which was within the default `carry_mbps`. In four runs on six shared cores, 0, 14, 16 and 42% of the frames were late.

**Causes.** The carrier slept between packets, and its core came back late. And admission booked a paced message by its mean, so it also took rates that no agent can send.
[Paced wake-ups](../paced-wake-ups.md) has the search and the figures.

**Fix.** An agent keeps its core awake while it paces (`agent_host/keep_awake.h`), and a paced message counts against `carry_mbps` at the speed of its run, with a cost for each parcel (`model/carry.h`).
A host that is held up for longer than its declared `stall` still loses that frame, as it does on a cable.

**Tests.** `tests/agent_host/keep_awake_test.cpp` and `tests/planner/carry_test.cpp`. Lateness itself is measured by the benchmark.
