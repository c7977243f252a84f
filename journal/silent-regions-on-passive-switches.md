# Silent regions on passive switches

**The problem.** 53 of 92 seeds of `simulation --regions --passive` failed, and nobody had traced why. That is the form of plant that users own, so it could have hidden a broken promise.

**Wrong guess.** We expected a fault in the judge's rule for islands. The scene was wrong instead: it was written for agent switches, where a cell's devices die with their switch's agent.

| Change of the scene | Seeds that fail |
|---|---|
| None | 23 of 40 |
| The devices' own agents fall silent too, and a probe counts as a witness | 7 of 60 |
| Hosted devices fall silent too. One with a second cable had rightly gone on. | 4 of 120 |
| Another chain's segment counts as a witness too, since agents exchange keep-alives along it | 4 of 400 |

With agent switches the scene has not changed: 40 seeds reach the same counts before and after. CI now runs 40 passive seeds.

**The four that are left** have three controllers, and most of the plant dies at once. We did not excuse them.

| Seeds | What happens |
|---|---|
| 162, 174, 282 | A repair lands on a node that is dead but not yet judged, and that then becomes `unheard`. The chain's model is slow to start, so the chain waits for that start-up beyond the two seconds. It says `displaced`, which is true, but not `unheard`. |
| 210 | A fallback carries the chain, which runs. Its dead grant is replaced late, probably since a chain that waits as above has its turn first. |

## Two other seeds

- **`--seed 27000 --controllers 3 --dark-zone --passive`.** All controllers are down, and the zone has the camera's spare host. The camera's host then falls silent until a controller answers, as [the manual](../docs/switches.md#one-host-at-a-time) says. The scene does not know that limit.
- **`--seed 27024 --controllers 3 --mix`.** A cancelled change had taken a chain's room, and its only other place is behind a deaf agent. It is revoked 0.71 s after that fault, where the checker wants 0.75. A chain that has no grant does not wait for the verdict on a part that it never used.
