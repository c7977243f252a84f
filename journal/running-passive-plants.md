# Running plants of passive switches

## Choices

- A way has a 64-bit name on the wire and a local index in each agent. A 32-bit hash in place of a link's index could collide.
- The agent folds a segment into one hop, so the forwarder treats a way like a cable.
- Controllers push the addresses of the agents that a way leads to. A slice with all of them would grow with the plant.
- A change of host ends the duty and begins another. A handover for each sink would have needed a second kind of duty.
- A stretch has no keep-alives, since the device cannot answer them.

## What is open

With `simulation --passive`, 9 of the first 40 mixes fail, and 3 of the first 60 drills did a little earlier. None is mended.

| Seeds | What breaks | Lead |
|---|---|---|
| Drills 5, 24 and 53; mixes 5, 17, 21, 25, 27, 37 and 38 | A chain counts too few or too many cycles (N710). | In drills 5 and 53 an agent is paused or deaf. A host may go on counting a duty that has moved, and the rule may lack excuses for hosts. |
| Mixes 6 and 23 | A link or its reserve is overbooked (N713). | The simulation's `Bookings` sums paced hops like slots, so the rule may be wrong. Not shown. |
| Mix 32, once, before real frames were paced | A chain does not settle after healing. | None. |

Not tried: an attached device whose program runs on only one of its hosts, whether an attached sink hears a result on both hosts during a drain,
jumbo simulated frames, and `bench` or `replay --storm` on such a plant. An agent does not allow for the time that a keep-alive has queued.
