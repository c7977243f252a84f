# N2121, N2122: after a restore, new chains waited for agents that could do them no harm

**Found by** an independent tester, which is a model. Both came in with the fix of [U3](u3-freed-room-used-twice.md), and were in no release.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| N2121 | The only server of another line was switched off, and no cable joined the lines. New attached chains stayed `admitted`. | They waited for each agent on any passive switch. | A grant waits only for agents from which a tree leads to one of its switches. |
| N2122 | Since the backup, a device had got a host in place of its own agent, or a switch had become passive. Once the present plant was applied again, no new attached spec started. | The node stayed among those whose agent has yet to be heard. | A node that has no agent is not waited for. |

**Tests.** `LostGrants.*`. The tester's scripts pass.

A chain's `waits_for` still does not name the agent. It is among the nodes that `status` lists as `unreachable` or `unheard`.
