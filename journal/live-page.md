# The live page

[a-truthful-page](a-truthful-page.md) supersedes parts of this: the cause of an outage, and what a summary reads.

## Polling summaries, not following events

The page could follow `/v1/events` and keep its own ledger. On the site that is 60 MB to begin with and 16 MB a second
at 20,000 changes a second, for each open tab. So it polls summaries whose size does not grow with the rate: `/v1/activity` (4 kB) three
times a second, and `/v1/zones` (70 kB on the site) once.

Polling has one flaw, and it is the thing that people open the page for: a failover is over in 20 ms, between two polls.
So the controller reads its own history when it is asked, pairs each displacement with its end, and groups those that
began within 2 s of each other. A page that is opened after the crash shows it too. That call needs no quorum, since the
leader's death is worth watching.

The first caption said "the slowest took 4.68 ms", for a fault in which the sinks had missed 80 ms of frames. It was true
and misleading: the ledger sees an outage only from the moment that it is noticed. The caption now says so.

## Load by differences

The first survey of the plant's load walked every grant: 0.6 s on the site, on a very busy machine (the parent of e5a6ca4). Held to a twentieth of
a thread, it could be 12 s old, which is not live. The survey now keeps its own occupancy and compares the chain table
pointer by pointer with the one that it saw last, so it books only what changed. The first one takes 0.15 to 0.26 s and
`/v1/zones` then takes 8 ms. It costs one more table of slots, which is dropped after a minute without a reader. Asking the
controller for its own occupancy would have saved that, but the copy would be made on the thread that decides.

## Drawing

There is no framework and no build step. Elements are made by one function that treats every string as text, and the
content security policy demands trusted types, so the browser itself would refuse markup from a string.

A zone's edge nodes are one SVG path for each colour. The site's 10,000 nodes and 275 zones come to 4,750 elements.
Looking at screenshots changed three things that no test had: 40 nodes in rows of 13 left one square alone on a row; a zone
in trouble was lost among 275, so on large plants those come first; and a link's id told nobody where it was, so lists
give its two ends.

The page's files are served without a token, which the API's rule does not otherwise allow. A browser cannot send the
header when it opens an address, and the files hold no data.

## Changing the page in place

Each redraw replaced a panel's elements, so the focus was lost, and so was a click whose press and release fell on either side of one.
Putting the focus back afterwards would have mended only the first. `patch.js` now changes the elements that are there, and matches
links by their target, so that Enter never opens something other than what had the focus.

## A failover's gap

The second guess at the gap came from the ledger too: from when the failed part was last heard until the first release on the new
grant. Against the sinks, on 12 chains of one paused node, it said 111 to 120 ms where they had missed 5 or 6 cycles of 10 ms. So the
gap is now the difference between two readings of the sinks' counts, and the ledger's figure stands in, marked, only until then.
A miss from another cause between the same two readings is counted with it.
