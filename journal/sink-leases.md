# A lease for each word to a sink

**The problem.** [The pact](host-pact.md) orders what two agents tell their programs. But a program can be behind, or stall, and then acts after the next host's. The OPC UA sink [guessed at that from the PLC's counter](who-writes-to-the-plc.md), and each guess had a case in which it was wrong (N1894, N1923). Other sinks had nothing (N1871). And a sink that could not know that it was alone paid for a successor that it did not have (N1922).

**The rule.** The agent knows until when no other host can begin, so it says so. Each word carries that time in the memory that it shares with the program (`carrier/sink_leases.h`). It is the earlier of two:

1. When the pact's first rule would silence this host.
2. When its stint ends, or later while the next host is sure to wait for its backlog.

The agent renews it while the program has the word. The SDK hands out no word whose lease has ended, and a program that was held up asks `hm_may_act` before it acts. A device with one host has leases without an end.

| Option | Verdict |
|---|---|
| The next host waits until the former program has read everything | A program that hangs would hold it up for ever, or wake later and be out of order all the same. |
| A message that withdraws the words | It would wait in the socket behind them. |
| A flag that the agent sets at the handover | An agent that stalls with its program sets it too late. A time ends by itself. |

**Cost.** A word that is left out is told to nobody. It was past its deadline, or its host had fallen silent, and it counts as missed. Each word has a lease of at least 44 ms, so a sink that keeps up loses none in a drain.

**What is left.** A program that was built with the SDK of 0.5.0, or whose agent is of that release, has no leases. And no lease reaches past the program's last look at it: see [N1891](bugs/n1891-old-count-arrives-late.md).
