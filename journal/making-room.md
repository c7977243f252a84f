# Making room

**Problem.** A plant kept at 96% of its compute refused 2% of its puts, since its free time lies in slivers.

## Which chains to move

The first 10,000 puts of churn on the worn steelworks, after 4,450 to fill it. One seed, and the planner as it was then.

| Search | Refused | Moves |
|---|---|---|
| None | 260 | 0 |
| Unbook the chains of one resource, plan, and move those that collide | 303 | 3,895 |
| Eject one job, chosen by the squares of the gaps that are left | 98 | 875 |
| The same with cubes | 112 | 1,060 |
| The same with squares, and the first search when it fails | 113 | 2,208 |
| Eject up to two jobs at once; up to three | 92; 141 | 2,663; 4,259 |
| Ejection chains; a move costs as much as a gap of 0.4 of the job, and the first search when it fails | 7 | 3,133 |
| Ejection chains; 0.2 of the job | 0 | 1,845 |

The wrong guess was that a stronger search refuses less. The first search was worse than none: each moved job took one of the last
long gaps, so the next request needed room too. Free time is conserved, and making room gains only what it gathers from slivers.

In an ejection chain the request takes the place of a slightly shorter job and the slivers beside it. That job does the same to a
shorter one, until one fits a gap that was nearly useless. The cheapest chain for each length comes from one pass over the jobs, and
the planner confirms each step. Longer chains mean fewer moves in all, since fewer requests need room afterwards.
The first search stays behind it, for links, memory and mixed periods. It was also too slow while it unbooked up to 2,048 chains for each plan.

Whole runs of 64,450 puts, with the planner's later gains, on three seeds: 1, 39 and 186 refused, against 498, 569 and 787.
The first two end with 99% of the lanes booked. A run takes 80 to 170 s of CPU against 4. Each search reads every chain anew, which
was half of the time in an early profile.

## How they move

Each step needs the room of the one before, and a move holds both grants, so the moves go in waves.

- **A put of the same spec** would have needed no new rule. But a bystander would show as `admitted`, and if its new path failed it could
  be revoked with a healthy old grant. A move keeps the generation instead, as a drain does.
- **Keeping the room in each controller's memory** loses it to a plan that is already on its way, or with a restart. So the ledger
  holds a nomination, the word that Kubernetes has for this. It also lets a retry at another controller wait for the same moves.
- **Booking the request at once** would overbook the revisions until the old grants have drained.

The moves ride in the request's own Decide. So a stale condition or a key that has been decided moves nobody, with no further rule.

## What the simulation and the long runs found

- A chain that was moved for its memory stayed on its node, where its program is free beside its old grant. The ledger refused that for ever.
- Binding a protected chain to the node of the job that it ejects made that node unavoidable, so it got no fallback.
- Equal grants were taken for each other twice: a move to the same place, and a new grant that equalled one which had drained while the
  job waited for a thread.

## The rules in 0.7.0

### Nominations

To make room, the ledger *nominates* the room for the waiting request, and no controller gives it to another. A retry at any controller finds
the nomination. If none comes, it lapses about 2 s after the moves should have ended.
