# N1334: an inquest needs a controller

**The loss of the state is mended, and the wrong status is open.** Found by seed 133000016 with `--passive` and the options of `simulation.states_in_power_losses`. The simulation does not excuse it.

A sink's machine came back 93 ms after a loss of power, and got its table. Then the controllers crashed five times within a second. Its questions to [the witnesses](../state-witnesses.md) pass a controller,
so the chain said `running` and gave no result for 1.1 s. The state went on.

The keeper's 2 s also ran while no controller served it, and the state then began anew. They now run only while its agent is served (`NewKeeper.N1334*`).

The chain still gives no result until a controller is back, and says `running` meanwhile. `DescentWithoutControllers.N1334*` shows that, and is marked as expected to fail.

We looked at asking the witnesses over the grant's own hops. But the keeper also needs the ledger to record its claim before it serves, or a quick swap of machines would bring an old state back ([N1042](n1042-old-state-comes-back.md)). So it needs a controller for some milliseconds after its table, as every new agent does for the table itself.

We then let the keeper take its verdict without waiting for its claim. The marked test showed the same, since the questions still need a controller.

**No design closes this.** If the controllers fail a moment earlier, the agent gets no table, and a chain without any state says `running` with no result too. Only a majority can change a status, and only a majority can answer a read of it.
Asking over the grant's hops would shorten the time for which a controller is needed by a few milliseconds, and give up the claim's protection for that.
