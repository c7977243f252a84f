# N1810: a slow camera's repair from a dead host passes the two seconds

It was a cost of [the hosts' pact](../host-pact.md).

**Found by** an independent tester, which is a model.

**How it showed.** With a period of 0.5 s, a chain ran again 1.65 to 2.08 s after its devices' host was killed. Release 0.5.0 took 1.04 to 1.46 s.

**Cause,** from reading. The new host waits 0.7 s. It does not know the phase of the old grant, so it then leaves out every cycle for which any phase could have had a turn. With a late release that is three periods.

**Fix.** The stint names how early the former host's grants give their turns (`Stint::former_lead_us`, from feature version 5 on). A repair keeps its phase where it can, so the chain runs again at most two periods after the wait. The ledger names nothing if the period changes, if the chain has a frame rate, or if that host has started none of its grants.

**Not chosen.** Taking the phase from that host's own words is not safe, since a repair may have changed it after they were cut. A shorter wait would no longer outlast the loss of a machine that is both spare and controller.

**Test.** `FormerHost.N1810ThatDies*` failed without the fix. `N1810ThatIsDeaf*` guards against a turn that both hosts give.

In the tester's script the chain now runs again after 1.51 to 1.89 s.

**Left.** Periods over 0.6 s ([N1480](n1480-slow-chain-changes-hosts.md)), and a repair that has to take a much later phase.
