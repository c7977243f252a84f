# N61: adding very many devices to a switch revoked a healthy chain

**Found by** an independent tester that is a model. **Partly fixed.**

**How it showed.** A change of the plant added 60,000 devices to one switch. Its agent stood still for 2.6 s, and its chain was revoked.

**Cause.** Most of that time went on making a link to the programs' socket for each device, on the thread that sends the keep-alives. The rest goes on
building the tables of 120,000 ports in one step. An agent with attached programs also compared each port with each node.

**Fix.** More than 100 new links are made on a thread of their own, and the comparison uses a set.

**What is left.** The tables are still built in one step. With 60,000 devices the chain was no longer revoked, but missed 80 cycles in one run.
The dataplane, the link monitor and the carrier would each have to build theirs beside the old ones.

**What failed.** The slice was taken in four steps with keep-alives between them, and the sessions' table was given its size beforehand. In three runs on a busy machine the chain
missed 66, 104 and 112 cycles, and in the second it was revoked. The dataplane's step alone took 295 ms and the link monitor's 333, where a frame may lag by 250. The ports' numbers tie those two
together, so nothing can be served between them. In a profile, half of the thread's time went on fresh pages of memory. That change was not kept.
Adding ports a few hundred at a time, in both of those and in the carrier, was not tried.

**Test.** `test_open_health.test_adding_very_many_devices_to_a_switch_costs_no_cycle` shows what is left. The part that is fixed has no test of its own.

**Cost.** A program on one of so many new devices finds its socket a moment later.
