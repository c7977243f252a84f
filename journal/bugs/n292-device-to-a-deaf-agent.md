# N292: a change of the plant gave a device to an agent that was out of touch

**Found by** an independent tester that is a model. Release 0.3.0 has it too.

**How it showed.** A PLC's drained first cable was removed while the agent of its second switch had no controller. Its chain said `running` and got no frame. When that agent was back, the chain was often revoked.

**Cause.** The old agent dropped the device, and the new one had not heard of it. It went on watching the device's cable as a link to another agent, and reported that as silent since the change.

**Fix.** Such a change is refused while the new agent is not heard. Since the ledger learns that late, the change also waits for a word from it just before it is proposed.
And a switch's report on the cable of its own device does not count while that device was last heard from another process.

**Tests.** `test_two_cables.test_no_device_goes_to_an_agent_that_has_just_been_cut_off`, `Verdicts.AnAgentThatHasYetToHearOfItsNewDeviceDoesNotFailItsCable`.

**A later cut,** between that word and the change, still stops the chain until the agent is back. So the change now [has to be asked for as an interruption](n75-sink-counted-again.md).

**Cost.** That change takes up to a heartbeat longer.
