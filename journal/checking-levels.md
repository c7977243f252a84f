# Checking the ports' levels from outside

**The problem.** A segment now states one allowance, and each port's delay follows its load. No level is stored, and the levels of a ring depend on each other. A wrong bound would drop other chains' packets, and only
when bursts happen to meet. Three things check it, with none of the ledger's code for ports.

| Check | How it differs from the ledger |
|---|---|
| `tests/faults/checker/ports.py` | It finds the least levels afresh, and rounds them only to a microsecond. The ledger rounds up by more, so all that it admits must pass. |
| `tests/simulation/port_rules.cpp` | It follows each pacer frame by frame, with no steps and no rounding, at every revision of a seed. |
| `simulate` | It knows no bound at all. It plays packets through two queues a port. |

## A ledger's own phases prove little

`simulate` used to play each chain in its slots. But a rate counts at all times, and the planner spreads its phases, so bursts seldom met. In `test_port_levels.py`, a port that is too small for its 16 senders
drops nothing when they keep to their slots.

`--aim` makes the senders forget their slots. Each round ranks the ports at random, and each pacer times its first burst for the highest port on its way. One ranking aims at many ports at once, where a round for each port would take thousands.

A planner's allowances are generous, so a packet that keeps within one says little about the levels. The test therefore builds ledgers by hand, and gives each segment the least allowance that the checker accepts.

| Ledgers, on seeds 100 to 399 | Packets | The longest stay of a ledger, as a share of its allowance |
|---|---|---|
| 30 streams of both classes that circle a ring of 3 to 7 switches | 4.7 million | 52% at least, 86% at the median, 99.1% at most |
| Hosted cameras along a line of 3 to 9 switches | 5.1 million | 61%, 82% and 98.9% |

The share is that of a ledger's worst segment, which is mostly a short one. The aimed bursts are not the worst case for a long way, since nothing delays just the first packets at every port before the target.

## Two notes on the rule

- A small frame waits for the larger of `other_bytes` and a full frame. That holds only if `other_bytes` counts a full frame as its one frame of lower priority. With an MTU of 9,000 and foreign frames of 1,500 bytes it would not by itself.
- Levels fall as soon as a segment goes, while frames that it has delayed are under way for up to one allowance. No check plays that. A new grant takes longer to start.

## The small class on real switches

A proof for two classes is false unless agents, hosts and switches all sort the packets so.

- **Small parcels overtake large ones on the same way.** An agent's meter of losses would have called that a lossy link. So each class has its own numbers.
- **A ping cannot show a device's class,** since its answer gets the keep-alives' mark. A camera that is wrongly marked small would delay every loop on its way. So `check-network` asks each device for a TCP connection to port 9, and reads the mark of the refusal.
  The mark that a host sets towards a device is still not checked, since only the device sees it.
- **Linux gives each reserved queue all of `port_buffer_bytes`.** The ledger books the larger of the two classes' needs, so dividing the memory in halves would be too little.
