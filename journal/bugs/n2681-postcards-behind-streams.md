# N2681: a late controller kept its agents on the costly streams

**It showed** before any release, with 15,000 agents. Ten seconds after a follower had taken over all of them, its three `agents` threads were still full, and nearly all beats came by TCP.

**Cause.** Agents return to [postcards](../beats-by-postcard.md) only when those are answered within 30 ms. But the letterbox had one turn in each round through thousands of ready sockets.

**Fix.** It is also looked at between the loop's turns, at least once a millisecond. Only `bench/scale/agents.py` shows this, by the packets that its step `cost` counts.
