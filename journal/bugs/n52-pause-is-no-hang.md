# N52: a pause of the machine revoked a healthy attached chain

**Found by** an independent tester that is a model.

**How it showed.** Every process stood still for 1.5 s while a stage was in a turn. The chain was revoked, though the stage answered 20 ms later.

**Cause.** A process counted as hung one second of the host's clock after its turn had ended, whether or not anything had run in that second.

**Fix.** The carrier's thread wakes at least ten times a second, and adds each stall of its own to the time that every stage, source and sink
has before it counts as hung. A turn whose end the agent slept through by 250 ms counts as `host_lag`.

**Tests.** `Stall.OfTheAgentMakesNoProgramHang`, and `test_interruptions.test_a_pause_of_the_machine_during_a_turn_is_no_hang`.

**Not chosen.** Counting the second from when the agent notices the overrun is simpler, but fails if the pause begins just after that.

**Cost.** Ten wakes a second in an agent that has attached programs.
