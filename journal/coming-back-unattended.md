# Coming back unattended

**The problem.** A model that tried release 0.6.0 as a new user switched a plant of eight chains off and on in six orders, and three left it stopped. If the models stopped first, or loaded 5 s after their agents, all chains were revoked for good. So were the 50 chains of a switch that was swapped.
`readmit: true` mended all but one order, but neither Getting started nor Operations named it.

**The decision.** An attached chain has `readmit` unless it says otherwise. The default is filled in where a spec is read, so the ledger, its stored data and its rules are as they were.

| Option | Against |
|---|---|
| Revoke nothing for a while after a start | It is a timer with no right length, and does nothing for a swapped switch or for models that stop first. |
| Give it to every chain | A simulated chain's client counts on `revoked` being final, and the benchmarks compare that count with older releases. |
| Give it to stored chains too | The upgrade would change specs that nobody has asked to change. |

A stored chain without it now shows `"readmit": false`. Otherwise its status, and so an undo file, would read back as another spec. The price is that an undo file of 0.6.0 is stale for such a chain.

**Measured,** on a busy machine.

| Check | Result |
|---|---|
| The six orders, on real processes with default specs | Five end with 8 of 8 chains giving results. In the sixth one controller stays dead, and the others wait for it as before. |
| `PowerCycle` in `tests/simulation/power_cycle_test.cpp`: all controllers, agents, switches and kinds of program off and on in random orders, on both kinds of switch | In 600 of 600 seeds, every chain runs and is protected 15 s after the last part. The test keeps 40. |

**The dead controller stays a wait.** Two controllers that have just started cannot tell their disks from old copies, so they cannot know that the third holds no newer decision. Each way round that was set aside:

| Option | Against |
|---|---|
| Go on with a majority after a minute | It is `recover --accept-data-loss` with nobody to accept that. A confirmed chain could vanish without a word. |
| Trust a disk by its inode and birth time, as `recover` does | That needs the same boot too, since a machine's snapshot keeps both. |
| Ask the agents for their revisions | A client is told that a change is saved before any agent has it. |
| Agents keep their grants on disk, and resume alone | It needs a plant time with no controller, and a rule for agents whose disks are of different revisions. That is the way that could work, and it is a design of its own. |

The six orders ran again for 0.7.0, with the same outcome. A controller with an empty directory, on any machine, ends the wait.

**A wrong guess.** I expected to change many tests. None had counted on a revoked attached chain staying out once it could run again.
