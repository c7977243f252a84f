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

[The manual](../docs/internals/failures.md#hosted-devices) has the rules. These are the reasons for them:

- **Twenty pings a second, not a hundred.** A PLC answers in software. A stretch has no fallback, so nothing needs the silence in 14 ms. The price is that a chain leaves a dead stretch after 400 ms instead of 58.
- **Forty answers in a row before a silence counts.** A device that drops or limits pings must not lose its chains for that.
- **Every stretch, not only those in use.** Otherwise a repair would try each host in turn, and nothing would tell that the device is back.
- **A silent stretch blames no part.** The device may be dead. But an answer clears the parts that it has crossed, and that narrows a doubt down to the cut.
- **An answer clears a part only if the ping left after the part's silence began.** Otherwise every verdict on a trunk would wait for the pings.
- **It never clears the host's own cable.** A wrong clock or a firewall stops keep-alives and lets pings through. The blame would then fall on a sound trunk.
- **Answers get the class of the keep-alives.** The switches mark all else from a device to its hosts as reserved, and pings are not booked.

A first version did not judge loss or delay. The scenes with bad links failed on it as soon as they drew a device's cable.

**Tests.** `tests/simulation/hosted_test.cpp`, two in `health_test`, and `tests/networks/test_hosted_devices.py` with real pings across Linux bridges. No real camera or PLC has been pinged.
