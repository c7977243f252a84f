# Why was that frame late?

## The problem

In the pilot, one agent was paused for 28 ms. The sink heard `late`, with no stage, node or link. `history` said that nothing had happened, and no log gained a line.
The counts said how many cycles were missed, and `explain` had percentiles. Nothing said when or where.

## What decided the design

Two agents each know half. The one that drops a frame knows the hop and the times, but not whether it was a miss: a standby, a fallback or the other grant of a move
may bring a good copy, and a join may do without the input. The sink's agent knows which cycles were missed, but often hears nothing of why.

| Option | Cost to a frame on time | Why it won or lost |
|---|---|---|
| Each frame carries a trail of its hops' times | Bytes and a clock reading at each hop | It would also show where spare time was used up. But every frame pays, and longer heads change each paced stream and so each seed of a passive plant. |
| The news of a drop carries the whole record to the sink | None | Only the sink's agent need be asked. But news is lost where frames are, a frame of which a part is lost makes no news, and a stage's late answer comes after it. Simulated frames are a packed record, so every seed would get another run. |
| Agents send each drop to the controllers | None | An overloaded plant would send most just when it can least afford to. |
| **Each agent remembers its drops, and a controller asks all of them** | Four more fields in a real result's outcome, and a comparison at each simulated hop | Chosen. Nothing is sent until somebody asks. |

The sink's program cannot ask, so the news of a real frame still carries the two ends of its hop. They follow the parcel's empty payload, so the head of a good frame has no new byte.

The sink's half was going to be a second ring, filled at each arrival. That would have disagreed with `/v1/delivery`, which takes cycles back when a duty's end is learnt late, and it
would have needed a timer for frames that never come. The cycle logs already hold runs of equal fates, so the list is read from them, and a ring takes only what they let go of.
A camera that is off for an hour is then one record on each side, and pushes out nobody else's.

Any controller asks over its own connection, which every agent keeps to each. Asking through the agent's own controller would have reached a few more agents in a partition, at
the price of a second protocol between controllers. All agents are asked, since the controller does not keep a chain's former paths. A read of the counts does the same every few seconds.

## Figures

A frame that is on time has no new byte on the wire, and leaves no record. The few instructions that it does cost were not timed.

A source failed every second frame at 500 Hz for 45 s, which filled its agent's memory. Then one controller was asked 20 times for each limit, on a machine with a load of 77 on 32 cores.

| Entries asked for | Answer: median, worst | The agent's control thread | The controller's thread | The API's pool |
|---|---|---|---|---|
| 100 | 19 ms, 27 ms | 3.1 ms | 2.5 ms | 4.6 ms |
| All 10,196 | 24 ms, 37 ms | 3.3 ms | 3.1 ms | 9.8 ms |

An agent sends all that it has of the chain, whatever the limit, since it cannot know which of its drops were misses. So it now passes keep-alives between gathering and encoding.
If that is ever too much, ask the sinks first, and the others only for those cycles.

## What the checks found

The simulation asks for every chain's misses at the very end of a run, so that no seed's run changes. It requires that the listed cycles add up to the sinks' counts, that each
hop is one of the chain's grants', that a late frame came after it was due, that a blamed program did not answer well, and that the sink got no result.

- A sink that hears of a drop only after it has given the frame up counts `host_lag` or `lost`, whatever the drop's own fate. So a drop cannot be matched by its fate alone.
- A first guess at a stage's late answer was its call plus its run time. That leaves out the wait for a process, so the time of the answer itself is taken.
- The only seed that failed the new rules had a hosted sink whose two hosts each told their own process of one frame. The list agreed with the host that counted, and the rule now says so.

## What is not known

A frame that vanishes whole leaves no record on its way, since only a timer for every frame at every hop could notice. If the history has an outage at that time, its part is named instead.
The hop that is named is the one after which no slot was left. An earlier hop may have used up the spare time.

## Overload and ages

Both go with the measured timings, which every controller gets every 2 s. The log would have made them facts that survive a restart, which neither should.
An agent counts as overloaded while its count of shed messages rises. Following the shedder's begin and end events lost, since a chain that is retired while it is shed has no end.

Ages are counted exactly against the deadline, beside their histogram. The histogram's bins are 6% wide, which would have named chains whose results are just in time.
