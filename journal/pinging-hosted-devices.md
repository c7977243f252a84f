# Pinging hosted devices

**The problem.** No keep-alive reaches a device that runs no agent. So a dead camera, a dead PLC or a cut cable left its chains `running` (N711). And on a ring whose switches have no agents,
a cut left half of the ring `doubted`, and the hosted chains on it `running`, whether or not they crossed the cut.

| Option | Verdict |
|---|---|
| Go by the source's program, which fails when no picture comes | That already makes a real chain `failing`. It says nothing of a PLC, repairs nothing, and cannot tell which of two hosts still reaches the camera. |
| Keep-alives between a host and its simulated device | It would pass every test here, and do nothing in a plant. |
| Ask the switches, by SNMP | A second protocol and a set of credentials, and a port that is up proves no path. |
| ARP | Static entries and routed plants have none. |
| **ICMP echo along each stretch** | Chosen. `check-network` already relies on it, and the host's own address picks the tree. |

[The manual](../docs/internals/failures.md#across-passive-switches) has the rules. These are the reasons for them:

- **Twenty pings a second, not a hundred.** A PLC answers in software. A stretch has no fallback, so nothing needs the silence in 14 ms. The price is that a chain leaves a dead stretch after 400 ms instead of 58.
- **Forty answers in a row before a silence counts.** A device that drops or limits pings must not lose its chains for that.
- **Every stretch, not only those in use.** Otherwise a repair would try each host in turn, and nothing would tell that the device is back.
- **A silent stretch blames no part.** The device may be dead. But an answer clears the parts that it has crossed, and that narrows a doubt down to the cut.
- **An answer clears a part only if the ping left after the part's silence began.** Otherwise every verdict on a trunk would wait for the pings.
- **It never clears the host's own cable.** A wrong clock or a firewall stops keep-alives and lets pings through. The blame would then fall on a sound trunk.
- **Answers get the class of the keep-alives.** The switches mark all else from a device to its hosts as reserved, and pings are not booked.

A first version did not judge loss or delay. The scenes with bad links failed on it as soon as they drew a device's cable.

**Tests.** `tests/simulation/hosted_test.cpp`, two in `health_test`, and `tests/networks/test_hosted_devices.py` with real pings across Linux bridges. No real camera or PLC has been pinged.

## The rules in 0.7.0

A hosted device sends no keep-alives. Each of its hosts pings it every 50 ms along each stretch between them, whether or not a chain uses that (`agent/device_watch.h`). On loopback the
devices are simulated, and nothing is sent. A real device is watched once it has answered 40 pings in a row, also to an earlier process (`agent_host/watched_file.h`).
After a lost ping the host also **knocks** at the device's TCP port 7.

| The host finds | Then |
|---|---|
| Five pings in a row get no answer, and nor do their knocks, or only knocks are answered for 1.2 s | The stretch is silent. Unless a part explains that, it gets a condition of its own when the silence is 400 ms old, and has `failed` at 900 ms. |
| It loses 12 of 200 pings and a knock, or five in a row take over 166 ms | The stretch is `degraded`, until it has been well for 5 s. |
| A ping is answered | That clears each part on the stretch whose silence began earlier, except the host's own cable, which also stands for its clock and its firewall. That cable is only `unwatched` if no keep-alive arrives on it at all, the last one showed no wrong clock, and a part without pings explains the silence. That also undoes a verdict that it got with its switch. It is `doubted` again if keep-alives return and are refused. So a doubt narrows down to the failed part. |

A silent stretch is no evidence against its parts, since the device may be dead. The device is no better than its switch, or than the best of the hosts that it answers.
While one host misses it, only an answer speaks for it: a stretch without one does not end the device's silence, and is no better than its own parts.
A device with an address that has never been watched, and has answered no host for 2 s, is `unwatched`.
A device's programs on a host that has `failed` count as gone once that failure's two seconds are over.

If a device is not watched, its stretch is silent when it passes a silent part, or all the doubted parts of one failure. If it passes only some of those, its chain leaves if it can, and is never revoked for that.

While every knock is answered, lost pings do not make the stretch `degraded`. After a restart, an agent with a `--data-dir` misses a device that it has watched before, if that does not answer within 2 s.
