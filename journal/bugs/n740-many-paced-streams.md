# N740: many paced streams are late on a busy machine

**Found by** `bench/paced_streams.py 50x20`, which is within the default `carry_mbps`. In four runs on six shared cores, 0, 14, 16 and 42% of the frames were late. [Pacing](../pacing.md#what-pacing-costs) has the runs.

**The cause is not known.** The server's carrier took about two thirds of a core, and no run had a quiet machine. A paced sender never makes up for a stall, so all stalls during one message add up, and they may simply have exceeded the declared `stall`.
But `carry_mbps` also books a paced byte like any other, though it costs more, and `measure-host` does not pace. It is open, and has no marked test.
