# N128: a device's first switch was a hidden single point of failure

**Found by** an independent tester that is a model, on 0.3.0. A camera and a PLC had a cable to each of two switches, and their fully protected chain listed
neither switch as `exposed`. The death of the first switch's agent revoked it. `drain` had called that switch drained.

**Cause.** A device lives in the agent of its first switch. `what-if` knew that. The status, the drain and `simulate --fail` looked only at paths.

**Fix.** A chain that is exposed to a device is exposed to that device's first switch too, from feature version 3 on. A drain counts such a chain as on the
switch, and names it as stuck, with the device. `simulate --fail` stops the device with its switch.

**Tests.** `tests/e2e/test_two_cables.py`.

**What is left.** The chain still does not survive that agent; only the answers about it are true now. Survival was thought through and not built. A device's program
shares memory with the agent on its own machine, and no other agent can give it turns. It would take an agent for each device, and the contract puts a device in its first switch's.

**Cost.** `drain` of such a switch exits with 3, as it does for a device with one cable.
