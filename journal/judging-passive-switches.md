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

## The rules in 0.7.0

A passive switch reports nothing. Agents exchange keep-alives along each [way](../docs/internals/ways.md) that a grant takes, and along **probes**: ways that are watched even with no chain on them.
The probes are chosen from the plant alone (`model/probes.h`), and the ledger stores them with it.
If any way between two agents passes one part and avoids another, then so does a probe. So each part has its own
pattern of silence, as far as the cabling allows. The agents on a switch watch each other in a circle, and each server also has a witness in another zone.

**An agent's node** is judged by [the usual three rules](../docs/internals/failures.md#how-the-leader-judges), with its ways in place of its links. **Links and passive switches** are judged by these steps (`health/judge_passive.cpp`):

1. A part is *cleared* if any way over it works. So no chain whose own way works is displaced.
2. A way is *broken* if both its agents report it silent. Only such a way is evidence against its parts, so a dead host condemns no switch.
3. The leader waits until the silence is 58 ms old, when all ways of the same failure have been reported. It sets aside the ways that an earlier failure explains.
4. Of the parts that are not cleared, it drops each for which another explains the same ways and more (`health/culprits.h`). If one is left for a way,
   it is `suspect`, `down` and `failed` as usual, and a switch takes its links with it. If several are left, all are `doubted`.
5. Any other part whose ways are all silent becomes `unwatched`. Nothing speaks against it, so it takes grants.

A switch may take its agents' management network with it, and then they seem to have died. If a way through it broke at the same time, it has failed. Otherwise it is
`doubted` if all its agents, and at least two, were lost together. A silent or doubted part is healthy again when a keep-alive has crossed it. Its other ways come back one by one,
so their silence then counts afresh.

A way can be silent though none of its parts is: over doubted parts, or because a switch has lost one VLAN or address. The ledger then has a condition for that way alone
(`ledger/failures/bad_way.h`), at once in the first case and after 400 ms in the second. Its chains are repaired as usual, and the planner avoids it. When no chain or probe is left to watch it, it opens again
with its parts, or after 30 s.

A link is `degraded` or `held` if all ways over it are. A new way has measured nothing yet, so a link stays `degraded` for 5 s after a change of the plant, and while a way over it is degraded for no other link's sake. A lossy way that no link explains is `degraded` by itself. Its chains then also leave its trunks if they can, and stay on it rather than be revoked.

Ways that fell silent more than 100 ms apart are taken for separate failures. Two failures within that time can look like one of a part that lies on all their ways, and that part is then blamed.
