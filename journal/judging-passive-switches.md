# Judging passive switches

**The problem.** A passive switch reports nothing. The leader hears only which ways between agents are silent, and must find the failed part without displacing a chain whose own way works.
[The rules](../docs/internals/failures.md#across-passive-switches) are in the manual. These are the choices behind them. The options were reasoned through, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a part cleared? | A way that is unreported after 58 ms counts as working. | Waiting for a heartbeat that proves it takes up to 165 ms. |
| How does the leader know which ways work? | It follows the grants and the probes itself. | Listing them in heartbeats would be about two million entries a second on a campus. |
| What does a dead host's way prove? | Nothing about its parts. | Closing every part that is not cleared would close a ring when one of its two servers dies. |
| What if no single part explains a way? | The way gets a condition of its own. | Calling all candidates failed would revoke hosted chains that still work. |

## What the exhaustive tests found

`RandomPassivePlants` in `health_test` breaks and mends every part, and every pair of parts, of random plants with modelled agents. My first version was wrong in five ways:

- A host that woke up reported its old silences, and its cable failed at once.
- While two failures were being mended, the ways that were left pointed at a third part.
- An earlier failure's ways made a new silence look old enough to judge, before its reports were in.
- A second failure that explained the first one's ways acquitted a cut cable.
- A dead switch with its hosts' management network stayed `doubted`, since the probes through it cannot tell it from its trunks.

With `HOLLOWMERE_PLANTS=40` they pass: 2,400 plants for single failures, 320 for two at once, and 320 for two in a row. Pairs that kill most of a plant's agents are left out.

## Two failures in a row

A later failure could get a sound part `failed`, if that part lay on the ways of both. But one failure silences all its ways at once. So ways whose silences began more than 100 ms apart
are now judged apart, and `EveryTwoFailuresInARow` demands that nothing sound is ever called silent. Two failures at once can still look exactly like one of a third part. No observer could tell those apart.

A cut among switches that have no agents is placed by [the hosts' pings](pinging-hosted-devices.md).
