# N133: removing a camera's first cable stopped its real chain

**Found by** an independent tester that is a model, on 0.3.0. The cable was drained, and the dry run said that no grant would break. The camera then belonged to
another switch's agent, on another machine, and its program was thrown out.

**Cause.** A change of the plant was checked against grants, and not against where the ends of attached chains live.

**Fix.** A change that would take such an end to another agent is refused, and names the chain, the device and both switches. `--make-room` moves nothing for it.

**Test.** `tests/repair/device_home_test.cpp`.

**Cost.** The operator retires the chain, changes the plant, starts the program on the other machine and applies the chain again.
