# A page that says only what is true

Someone who had not written it tried the live page in a browser, and found nine untrue statements. Most had one of three causes.

## Each controller judged from its own memory

A restarted controller said "All is well" while the others named a chain below 99.9%, since the last five minutes' misses were differences between its own readings.

| Option | Why not, or why |
|---|---|
| Sinks count misses by the minute | Right by construction, but it changes the agents' records and how they merge, and older agents send none. |
| A controller asks the others at its start | Nobody knows after a full stop, and two that saw different readings still disagree. |
| A history entry for each chain | A bad hour of 3,000 chains would push every failure out of the history. |
| **A small table in the ledger** | Whichever controller sees it logs "below the promise until T", and all read the table. A chain that goes on missing is logged again only in the entry's last minute. |

The first version would have made misses younger at each restart: a first reading of a young chain holds all its misses, and dated them to that reading. They now count as being as old as the chain.

Two more things differed. Measured times came up to 2 s after a restart, so an agent now sends them when a controller first answers. And ages and "would miss its time" used each
controller's own wall clock, so a controller that was ten minutes off raised a false alarm and hid a true one. All now use the leader's clock as the last log entry gave it.

## The first word was taken for the last

- **A cut link was blamed on its switch.** The switch is suspect for the few milliseconds until its own heartbeat comes, and the chain is displaced just then. The rule that a
  failed node explains its links had no converse. Now the final verdict names the cause either way, and without one the later entry does.
- **A protected chain had two rows and the wrong node.** One failure moves it up to three times: to its second copy, to its fallback, and to a new grant 5 ms later. These are now one outage.
- **That switch was missing from the history 6 times in 14,** which only a test that failed now and then showed. The ledger asked whether the *old* status had been on its fallback, but under
  the *new* verdicts. The status now remembers it.
- **A refusal stayed after `apply` had tried again.** Looking the chain up in the ledger would bring the refusal back when the chain is retired, so the history's later requests strike it out.
- **A timed changeover vanished.** Guessing "switched" from the time is wrong for a tab that was hidden while it was cancelled, so the page asks the history.

## Something old stayed on the screen

Clearing each panel when a token is refused would have to be kept up for every new panel. The page loads itself again instead. A panel whose call is late says so by itself.

## What open pages cost

Every summary looked at every chain several times. Sharing one summary for a while was the obvious cure, but `/v1/cluster` would then lag a change that its caller has just made. So the census
compares the chain table with the last one pointer by pointer, as the survey of load does, and keeps the few chains that could need attention.

`bench/api/pages.py`: 20 pages, 75,000 chains, 100 edits a second, one controller. Three runs each, in turn, on a machine with a load of 54 to 74 on 32 cores.

| | Before | After |
|---|---|---|
| Cores for the overview | 1.90, 1.53, 2.45 | 0.28, 0.27, 0.26 |
| `/v1/activity`, median | 111, 151, 85 ms | 5.0, 5.1, 4.5 ms |
| `/metrics` beside them, worst | 412, 380, 263 ms | 25, 19, 17 ms |
| Cores with a list of chains open on each | 2.07, 1.49, 1.89 | 0.74, 0.69, 0.66 |
| `/metrics` beside those, worst | 489, 947, 395 ms | 24, 22, 87 ms |

The pages slow down when answers do, so "before" also served only half the calls. A list still sorts all chains, in about 80 ms. That was left, since its pages need one order.

## A question that nobody waits for

A client that closes its end may still be reading, and only a write tells. So the server starts sending `102 Processing` when it sees that, and gives up when a write fails. A `what-if --all` on the same
site took 2 to 2.5 cores for the 7 s that were watched after its client had gone, and now stops within 2 s (one run each). A change is not given up this way: its client may have timed out, and be about to ask again with the same key.
