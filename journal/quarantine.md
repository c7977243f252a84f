# Quarantine: one rule instead of three

A controller that comes back with an old or empty disk has forgotten entries that it confirmed, its term and its vote.
It cannot know that, so every start is treated as such.

## The first design, and the hole in it

The design we began with had the member ask a majority of the others for their terms, adopt the highest, and from then
on confirm entries as usual. It would vote again once it had applied a nonce of its own. A leader that found a follower
had lost entries would hand over its lead, to reset libraft's idea of that follower.

Working through five members on paper broke the first part. X votes for C in term 6 and restarts with an old disk. It
asks L, D and E, who are all still in term 5. D then gets C's request, and C leads with C, D and the forgotten vote of
X. Meanwhile L commits in term 5 with L, E and X. We never built that design.

Adopting the highest term plus one would force an election at each restart. Passing around vectors of everyone's boot
numbers works too, but needs an order on boots, which a member without a disk cannot supply.

## What we built

**A quarantined member's confirmations do not count.** The leader appends an entry after it has heard the new boot, and
the quarantine ends when that commits. In the case above the entry commits on L, D and E, so D now has something that
C's request lacks, and refuses it. Terms need no rule of their own, nor does the spent vote, and the nonce need not be
in the log: the leader just says which index to wait for. Since we send entries ourselves, a new boot simply gets a new
feed, and no leader has to change.

**A cold start is an election that everyone votes in.** Raft's own rule for votes then picks the best log, so there is
no second protocol to compare logs. Two details came from looking for counterexamples. A request goes out once, to named
boots: otherwise a late request could collect the vote of a member that had since helped a later leader and forgotten
it. And a vote is never repeated, even for the same candidate, who may have led that term in an earlier life.

## Damage, and a majority that lost data

The best log holds every confirmed entry only while one of the majority that stored it still does. So a member that
found damage, or joined empty a history that had already begun, records that until it has caught up, and a cold start
fails if a majority says so. We considered going on when the survivor had never restarted. But the other two could have
elected a leader of their own and forgotten it, and nobody could tell. Waiting for `recover` costs an operator's
command; guessing could cost admitted chains without a word.

Two restores from one backup could get the same epoch with different contents. Each seeding therefore also draws a
random origin, and members that differ only in that refuse each other.

## Is each rule needed?

We took out one rule at a time, and ran the directed tests and up to 3,000 random runs on three members.

| Without | Directed test | Random runs |
|---|---|---|
| Every member in a cold start | fails | replicas disagree, seed 6 |
| A new feed for a new boot | fails | replicas disagree, seed 253 |
| A fresh entry to end the quarantine | fails | replicas disagree, seed 1,060 |
| Ignoring quarantined confirmations | fails | not found |
| Addressing messages to one boot | fails | not found |
| Refusing to repeat a vote | none failed, so we wrote one | not found |

Half of the rules guard against orders of events that random faults did not produce in 3,000 runs. A clean simulation
alone would have been thin evidence for this design.

## The rules in 0.7.0

### Histories

| A peer has | The member |
|---|---|
| Any history, and the member has none | Joins it. |
| A higher epoch of the same cluster, or one that was restored over a directory of the member's cluster | Moves its files to `replaced-N/`, and joins as empty. |
| A lower epoch | Ignores it. |
| Another cluster, or the same epoch from another origin | Ignores it, and logs why. |
| Another wire format or number of members | Ignores it, and logs why. |

After `recover`, the first cold start needs only a majority. Later ones need every member again. That right is not in what the files
say, which any copy would bring back. It is tied to the inode and birth time of the file `founding`, and to the machine's boot id. It ends
before the first entry is committed, when the member hears of a leader or a later term, and with any damage. Its end is also noted
in `/dev/shm`, so a file system that is rolled back while its machine runs does not bring it back.

`init`, `recover` and a member that joins write and sync the new files in `incoming.new/`. Renaming that to `incoming/` decides. Whoever
opens the directory next finishes the move, so an interruption leaves the old history or the new one, whole.
