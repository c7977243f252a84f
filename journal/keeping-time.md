# Keeping time when clocks drift or are slewed

Plant time was a host's monotonic clock plus an offset that the controllers corrected ten times a second. That assumed that controllers are there, and that monotonic clocks run at one rate.

| Rule | Bug |
|---|---|
| **Without a controller, an agent leans towards its neighbours.** At each tick it adds up the leads beyond 50 us that its links' timestamps prove ([N1991](bugs/n1991-clocks-lean-away-together.md)), and moves by that, but by no more than 1,000 ppm. | [N1575](bugs/n1575-clocks-drift-without-controllers.md) |
| **Plant time follows a slew only gently.** Each process takes off what its monotonic clock gains on the raw one beyond 300 ppm. It gives that back at 300 ppm. | [N1592](bugs/n1592-slewed-clock.md) |

A lead is proven when a keep-alive arrives before it was sent. So clocks that agree within a link's delay never move, and a slow link moves nothing. A link on which either end finds the other's clock at fault does not count.
An agent that has a controller does not lean, so one that is cut off alone keeps the controllers' time.

## Options that fell on paper

| Option | Against |
|---|---|
| Follow the neighbour that is furthest ahead | An agent with a fast crystal that is cut off alone would never come back. |
| Learn each crystal's rate while a controller answers | It changes with the temperature, and an agent may have had only seconds to learn. |
| Use `CLOCK_MONOTONIC_RAW` alone | Plant time would then lose NTP's correction of the crystal, and a changeover that is set a shift ahead would come up to a second off. Timers and programs use the other clock too. |

## What is left

Agents that are all cut off drift together, against controllers that keep running. When those return, the agents are corrected as after any step.
