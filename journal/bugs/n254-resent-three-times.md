# N254: after an outage, a link's backlog was sent three times at once

**Found by** the simulation (seed 60005497 of bf917283, which still repeated on a3bfc72d).

**How it showed.** A healthy link became suspect 55 ms after two others of its switch came back, and a chain was displaced.

**Cause.** The switch asked for the datagrams that it had missed, and repeated that twice before its neighbour's next tick. The neighbour queued them for each request, and sent 58 at once.
The switch's agent was busy, took 47 ms to read them, and sent no keep-alive meanwhile.

**Fix.** A request for more than eight datagrams is ignored while its answer is still queued. Short gaps keep their copies, which help on a lossy link.

**Test.** `ALongGapIsSentAgainOnlyOnceAtATime` in `agent_test`, which counts 300 datagrams for 100 without the fix.

**What is left.** One copy of up to 250 ms of traffic still comes at once. An agent that cannot read what it gets is K23.
