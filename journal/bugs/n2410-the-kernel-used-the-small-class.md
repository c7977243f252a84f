# N2410: Linux's own packets went into the small class

**It showed** as a test that failed once: a port's small class had sent three packets, where the test had sent two. With no traffic at all, every port of a new bridge had sent one or two.

**Cause.** Linux marks its IGMP reports and ICMP errors with DSCP 48, which is the mark that we recommend for the small class. A bridge sends such reports when it comes up, and a host sends an error for each packet to a closed port.
The exported rules cleared the marks of strangers as they came in, but trusted whatever a switch or host made itself. So unbooked packets could get ahead of a control loop.

**Fix.** The scripts for switches and hosts clear our marks from those two kinds of packet (`commissioning/linux_commands.cpp`). Pings keep theirs, since the agents and `check-network` set them on purpose.
Letting the test count only its own packets would have hidden the fault.

**Test.** `test_n2410_…` in `tests/networks/test_switch_setup.py` makes both kinds. Without the fix, eleven ports had them in the small class.
