# The counter is the last word

**The problem.** A PLC acts when the OPC UA sink moves its counter. The sink sent values, cause and counter in one request, and took that for a transaction. It is none: a server may reorder the items, refuse some, or sit on all of them.
That one belief was N1566, N1567, N1568 and N1576.

**The rule.** The counter has a request of its own. It goes out only when the server has taken the values and the cause, and the clock says that they still hold. Otherwise the sink first writes zeros and the true cause.

| Option | Verdict |
|---|---|
| Check each variable's access level at the start | It finds N1567 alone, and a level can change later. |
| Write one structure | It would be whole, but every PLC program would have to change. |
| **A second request** | Chosen. |

**Cost.** Three requests in each period, where there were two. For a hosted PLC that is more reserved traffic, of which too little is booked (N1595).

**A hazard that the rule made.** The next result's values now arrive before their count. In a burst, a PLC that saw one count could read the next result's values, and then act on them again.
So a verdict stays for half a period, or 50 ms at most. At first that held only for good results, which was N1800. [A later rule](who-writes-to-the-plc.md) covers every word and every copy.

## The rules in 0.7.0

### How long the values stay

Read the values in the same scan. They stay for half a period after their count, or 50 ms if that is less, unless the same cause follows. If the requests for the values and the counter together take over 30% of a period, they stay for 0.8 periods less that time. So after a delay the program makes up at least a fifth of a period with each result, unless the three requests take longer than the rest.
