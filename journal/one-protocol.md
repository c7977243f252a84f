# One protocol, and raising stored data

## The problem

Release 0.6.0 could run beside 0.5.0. That took 49 gates on the feature version, in 29 files, and each kept an old behaviour alive beside the new one:
a pact that did not bind yet, relayed reports taken on trust, states keyed by position, packets counted without headers. The gates had bugs of their own
(N1875, N1905, N1907, N2094, N2161, N2162), and one of those could not be mended.

Heartbeats, parcels and marks all change in 0.7.0, and passive switches must be set up again. So its upgrade takes one planned stop in any case.
What remains is the stored data: a directory may be at feature version 4 or 5, with a log that has yet to be replayed.

## Where to raise it

| Option | Verdict, on paper |
|---|---|
| When a snapshot is loaded | Members' snapshots are of different ages. One would take away a grant that the old log still moves, and the next entry's revision would not follow. |
| After the old log, at each member, as the converter does | It works for commands of 0.4.0, since the old entries can be told by their first byte. Entries of 0.5.0 and later look like today's, so it needs a second mark and a second replay. |
| By the existing `RaiseFeatures`, once all agents are heard | Commands are decided at the old version until then, which is what the gates were for. One agent that stays off would hold it up. |
| **With the time step of the leader's first entry** | Chosen. Every entry begins with that step, so no command is decided below version 6. Its effects are logged, so the members need no rule to agree. |

The leader logs an entry at once if the ledger is not raised, and no controller feeds an agent before that.
Otherwise an agent could make a timed change of 0.5.0 by the stages' positions (N1875).

## What a replay works out by itself

Two things are not in the log, and my first plan, to delete every gate, was wrong for both.

- **What a grant books.** A log of version 4 counted packets without headers. Replayed by today's count it can overbook, and that stopped a controller.
  Keeping each old count would have kept a gate in `Occupancy` for each release. Now an entry below version 6 may overbook, as a snapshot always could, and the raise mends it.
  This also covers any later change of the count.
- **How many ended changes are kept.** A member that replays version 4 by today's rule keeps more than one whose snapshot is later, and their fingerprints differ. That one gate stays.

The raise proves all grants anew only below version 5, or if the ledger is overbooked or its log has a new plant. The converter now gives version 5, as it did in 0.6.0, whose entries may follow in the same log.

The keeper still reads `places` from a shelf, which 0.6.0 wrote during an upgrade. It no longer begins any.

## Turning old processes away

The greeting has wire format 5, so both ends of a connection name the other's release. Neighbours need no message of their own: datagrams are sealed
with keys that the controllers hand out, so an old agent never learns a new one's. The directory has format 6, which 0.6.0 refuses, and which makes each controller keep a copy first.

## The fixture

`tests/e2e/fixtures/passive-0.6.0` has 88 chains on a ring of four passive switches, with hosted devices, a trial, a waiting spec, a timed change and a state.
Of 120 random chains 82 fitted, so the plant is full, and a release that books more for a stored grant should lose one. One agent has all nodes, so the counter can go on only from that agent's file.

## Also gone

- The outside checker excused release 0.2.0 during a rolling upgrade. Its rules now hold from the start of each run.
- Repairs told an unexplained revocation by the ending of its message. It has a field now. A search found only one other use of a message's words: the command line cuts a piece of advice off one.
- 44 files of `bench/` that no page or test names, with 4,262 lines. Their last commit is 4665c882.

## Checked by hand, with the program of 0.6.0

| What | Result |
|---|---|
| Its agent calls this release's controller | Each logs that the other runs another release, with both wire formats. |
| Its controller starts on a raised directory | It stops: "has format 6, and this version of Hollowmere reads up to format 5". |
| It restores this release's backup | Refused: "the cluster uses feature version 6". |
| Going back by `before-upgrade-1/` and `recover` | The chain from before the upgrade runs, and the later one is gone. |
| `tests/faults/from_release.py` | No difference in 42 chains. |

No test holds the first entry back to see that no agent is fed meanwhile.
