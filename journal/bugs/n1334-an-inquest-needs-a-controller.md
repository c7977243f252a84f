# N1334: an inquest needs a controller

**Open.** Found by seed 133000016 with `--passive` and the options of `simulation.states_in_power_losses`. The simulation does not excuse it.

A sink's machine came back 93 ms after a loss of power, and got its table. Then the controllers crashed five times within a second. Its questions to [the witnesses](../state-witnesses.md) pass a controller,
so the chain said `running` and gave no result for 1.1 s. The state went on.

By the code, the keeper's 2 s also run while no controller serves it, and the state then begins anew. No seed has shown that. A possible fix is to count only the rounds in which its agent is served.
