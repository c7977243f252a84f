# Ten times the site, on paper

A site is 10,000 edge nodes, 75,000 chains, 1,000 agents and 20,000 changes a second. Nothing below was run: it scales the
figures of `first-figures.md` by ten.

## What breaks, in order

| | Site, measured | Ten sites | Verdict |
|---|---|---|---|
| Applying the log | about 11 µs of one thread for each request, on **every** controller | 2.2 s of work a second | Breaks first, at about three sites. More controllers do not help, since each applies everything. |
| A herd of agents after a controller dies | a few hundred tables, built on that same thread | ten times as many, each from a longer scan | Passes the 2 s. |
| Remembered keys and revisions | 250,000 last 12 s and 4 s | 1.2 s and 0.4 s | Shorter than a client's patience, so a late retry could act twice. The limit must grow with the rate, and memory with it. |
| Memory | 0.45 GiB for the plant, its chains and five planners' pictures; 0.45 GiB remembered | 4.5 GiB + 4.5 GiB | Fits a server, but not the target. |
| Snapshots | about 130 MB for each 48 MB of log | 1.3 GB every 0.7 s | Breaks. The log between snapshots must grow with the ledger, and restarts then take tens of seconds. |
| Planners | each books every grant of the plant | a worker spends all its time following | More threads stop helping. |
| The log itself | 7 MB a second, and a tenth of a core to replicate it | 70 MB a second to each follower | Holds on 10 Gb/s. Consensus is not the limit. |

The lesson of the table is that the single order is cheap, and the single *copy of everything* is dear. A design without
a leader would change nothing. The state has to be split.

## Splitting by zone

Grants are isolated, and capacity is a sum for each slot. So a resource needs one owner, and nothing else needs one.

1. **One group of controllers for each few mills**, with its own log. It owns their nodes and links, hears their agents and
   judges their health. Its size is set by the 11 µs: 40,000 changes a second leaves half of the thread free.
2. **A chain belongs to the group of its source.** That group holds its status and its idempotency keys, and a client's
   id is looked up in a small directory. A move to a source in another group is a retirement and an admission under one
   key. A chain that stays inside one group is decided exactly as today.
3. **Backbone links are leased, not shared.** A small top group gives each zone a fixed part of every slot of the links
   between zones, and rebalances slowly: first the giver commits that it has shrunk, then the taker that it has grown. No
   revision of any log can then overbook, and no admission waits for the top group. The price is stranded capacity, at most the
   unused part of each lease.
4. **A chain that ends or computes in another zone** needs that zone's slots. Its home group plans the whole path on a lagging
   picture of the other, and asks it to book its hops. The other rechecks and commits a hold, as it would any grant. Only then
   does the home group commit `admitted`. A hold is freed only by the home group's word, never by a timer, so a partition
   strands capacity but cannot overbook. It costs two commits in a row.
5. **Failures** are judged by the owner of the part, which tells the home groups of the holds on it. They repair as today.

What is given up: one revision number for the plant. Each group has its own, a watcher follows one stream for each, and a
read of the whole ledger is no longer one instant. An atomic changeover stays atomic only inside a group, unless it too
takes holds first. A chain's own status still has one order, which is the part of the promise that clients act on.
