# One kind of twin

This supersedes the decision in [ready-now](ready-now.md#one-of-each-in-the-ledger) to leave standbys apart.

## The problem

A standby and a second copy were both twins in the ledger, but a missing standby was a need of its own, with its own class in the repair queue and
its own search. That need came first, and could only be met by a grant beside the present one. A chain that lacked protection could also move whole.

The simulation showed what that cost. A repair can leave a grant across the only way to the other nodes that have its program. No standby ever fits
beside that grant, so the chain stayed unprotected on an empty plant.

## Options

| Option | Result |
|---|---|
| Keep both needs. An attached chain takes fallbacks meanwhile, or borrows one grant of a new pair as a false standby, so that it may then move. | Built first. It took 45 lines, helped only attached chains, and for a moment the status called a grant a standby that shared a switch with its twin. |
| **One need.** The search tries the standby first, then a whole move, then fallbacks alone. | Chosen. It removed those 45 lines, a kind of need and a class of the queue. The case above now ends with a true pair, where the first option left the standby missing for good. |
| `standby` as a fourth value of `Protection` in the spec | Not built. The two are independent in the manual: `standby` alone promises no fallback for a part that both grants need, and `protection` does. Stored specs have both. |

I had first judged that folding them would add a branch and remove none, since old logs must replay. It does add one: under feature version 1 the ledger
ignores a whole move of a chain that lacks its standby. I had overlooked that the special cases in the repairs existed only because the needs were two.

The planner keeps two searches. A second copy is a detour through the same jobs in the same slots, and a standby is a fresh grant with some parts banned.
They share the router and nothing else. Statuses keep both flags, which users read.
