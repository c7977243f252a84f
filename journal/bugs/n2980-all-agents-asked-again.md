# N2980: one late agent had all agents asked for their counts again

**What happened.** While 3,140 agents with no chain collapsed on separate machines (N2765), they were asked for their tallies 8,000 to 20,000 times a second. With its answer and TCP's own, each question is three packets, on a network where a controller can take about 60,000 a second.

**Cause.** A read of `/v1/delivery` repeated its question every 0.5 s until all agents had answered, and each repeat went to all of them. During a roll call it has no time limit. So the slower the agents, the more they were asked.
Beside that, the rounds that nobody asks for were paced by the number of rows alone. With no chain, every agent with a device was asked twice a second, whether or not it had answered the last time. And each controller read all counts every 2 s for its own watch, however many agents there were.

**Fix.** A repeat names the nodes that are still awaited. Neither a repeat nor an unasked round goes to an agent that still owes an answer on its connection. Unasked rounds ask at most 2,000 agents a second, and the watch pauses 3 ms for each agent.
A controller of 0.6.0 ignores the list, and asks all of its agents as before.

**What it gains.** Without the watch's pause, the questions fell to 2,600 to 5,000 a second, in one start. The agents collapsed all the same.

**Tests.** `Counting.AReadAsksAgainOnlyForThoseThatHaveNotAnswered` and `Feeds.AnAgentThatOwesItsTalliesIsAskedOnlyByANewReader`.
