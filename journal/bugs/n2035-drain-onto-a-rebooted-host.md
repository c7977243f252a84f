# N2035: a drain onto a host that had just rebooted stopped the line

**Found by** an independent tester, which is a model. It came with the fix of [N64](n64-plant-time-goes-back.md).

**How it showed.** A spare host rebooted in 3 s, and the other was drained. The camera got no turn for 5.8 s, while the chain said `running`.

**Cause.** After a boot the agent served no device until 10 s past its saved time, even if plant time had never gone back.

**Fix.** The controllers name each era of plant time, and the agent saves that name with the time. In the same era there is nothing to wait for.
An era outlasts elections, and a restart of all controllers if the running agents agree on it. Otherwise the leader names a new one, also if the wall clocks agree, since they can be some seconds behind.

An agent names no era on its disk until plant time has passed all that it can have reached in earlier ones.

**Not chosen.** The leader's term would do as a name, but the machine that reboots may be the leader's. An exact time at an orderly stop would not cover a loss of power.

A tester found that the first time saved after an upgrade could lack its era, which brought the wait back for 15 s. That first one now waits for the name.

**Tests.** `Blackout.N2035*` and `FirstTimeMark.N2035*`.

**Cost.** A new field in the controllers' clock readings, in the heartbeats of an agent without a controller, and in the agent's file.

**Left.** The wait stays where plant time may have gone back. That takes a restart of all controllers that fewer than two agents outlast, within about 15 s of the host's stop.
