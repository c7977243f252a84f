# Who changed what, and the night's story

## The problem

A day's work as a mill's engineer found no author, time or comment on any change. One token could write, and replacing it failed 14 of
24 calls while the controllers restarted. After a failover, `/v1/activity` had plant microseconds and the logs had wall time, and neither
had the other. The page showed 9 of 30 refusals, since each controller remembered only those that it took.

## Where the story lives

| Option | Why not, or why |
|---|---|
| Derive it from the kept revisions, as `/v1/activity` did | They are in memory, and a controller that starts from a snapshot has none before it. Even an idle cluster takes snapshots, since reads are entries. A flood pushes 250,000 revisions out in seconds, and the failure with them. |
| A file on each controller | A replaced machine has none, and refusals would have to be gossiped. |
| **In the ledger** | Snapshots, backups and catching up come for free, and equal ledgers tell equal stories. Refusals were in the log already. |

The first is what we had, and the second was not built. The ledger keeps five queues, so that a flood of one kind forgets only
its own. I began with 50,000 requests, and the first run on the site forgot a third of its own initial load. It is 100,000 now.

The ledger writes facts: displaced, recovered, moved. The API joins them into outages, once, for `history` and the page. The gap at a sink
is not known to the ledger, so the leader logs it when its next reading of the counts has come. Followers do so only a minute later,
since `up` starts all three in step and they would all log the same.

Two things showed only when I read a real story. A killed node was told as "lost link", since the first verdict on a dead node is on one of
its links; the join now blames the node once that has failed. And the old measurement gave two outages between the same two readings each
the sum of both. Such outages now keep their estimate.

## What it costs

The leader puts its wall clock in each log entry, and a command carries its author. A status has two stamps, since the revision that
people look at is nearly always the cluster's own `running`, and they want to know who asked.

- A stamp holds its time inline and its author by pointer. One shared object for both would have been smaller, but every copy of a status
  would then touch a cold reference count. The cluster's own revisions have no pointer at all.
- The ledger reuses the last author if the next is equal, so a changeover that is sent step by step shares one.
- An entry holds pointers to specs, and the sweeper encodes it, as for retired statuses.
- A message has at most 256 bytes, since each of 250,000 kept decisions repeats it twice.

In `perf` samples of `bench --part rate` on 1,000 edge nodes, these functions were 2.3% of the controller's thread (310 of 13,770), 3% of
the sweeper and 0.5% of the API's loops. That leaves out their share of `malloc`. Nearly half of it is clearing new pages of entries, which a
smaller entry would halve; I left that.

The simulation's controllers have wall clocks that lie years apart and run backwards, and it compares every controller's statuses byte for
byte. The longer entries shifted its seeds, and one of 1,500 then granted a chain on a dead switch. That was no matter of wall time.

## Tokens

The client makes the secret and sends its hash. If the controller made it, a retry after a lost answer could only fail or store the secret.

A follower may not yet have applied a token that was just made. So a controller that meets an unknown token with the prefix `hm_` first
catches up, before it reads the body, and says 503 if it cannot. Any other wrong token still gets 401 at once. The opposite lag is closed in
the ledger, which refuses a command whose author is revoked. Reads that need no quorum go by what the controller last knew, since `status`
must work when there is none.

A third role, `admin`, came from asking what an author's name is worth if every writer can make a token with any name.
