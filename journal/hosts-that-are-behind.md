# Hosts that are behind

**The problem.** A steelworks that was short of processor time displaced healthy chains. `bench/busy_hosts.py` repeats that: 4,300 chains and 48 agents on three cores, with five bursts of other work.

**The cause.** In the verdicts that I read, one agent had stalled for 50 to 100 ms, far longer than its recent stalls, from which its neighbours' patience is worked out. It had not been heard since.
So only what it said before the stall can help.

**The rule.** An agent says that its host is behind once it has lost 60 ms more than 1% of its time. The leader then acts on its links only when they are `down`.
Making the agents themselves more patient was rejected, since that would also delay their fallbacks. The thresholds are a first guess, and no others were tried.

| One run each, beside builds whose load varied | Displaced | False alarms | A killed agent is seen silent after | It has failed after |
|---|---|---|---|---|
| Before | 1,031 | 128 | 285 ms | 989 ms |
| After | 0 | 0 | 445 ms | 914 ms |

**The cost.** A real failure on such a host is repaired later. The first stall of a calm host is still a false alarm.
