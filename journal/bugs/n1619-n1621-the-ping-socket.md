# N1619 and N1621: an agent's pings did not leave

**Found by** an independent tester, which is a model.

| Bug | It showed | Cause | Fix |
|---|---|---|---|
| N1619 | Eight devices died with a switch. A sound device on the host's other card was called `failed`. | Pings that wait for ARP count against their socket, and filled the only one. | When the socket is full, the agent opens a fresh one, and still reads the last for late answers. |
| N1621 | A server's script was run a moment after `plant -f`, and its PLC was never watched. | The agent asked for its socket once. | It asks again each second. |

A socket for each card would not do, since dead devices can hang on the same card as sound ones. One for each device could use up the agent's descriptors.

**Tests.** `PingSocket` in `tests/networks/test_hosted_devices.py` has one for each, and both failed before the fix.
