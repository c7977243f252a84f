# Planning questions

## The problem

A mill's engineer could not ask three things: what can fail, how many more fit, and what to buy. A script that called `what-if`
for each part listed 46 of 64 parts as losing chains, most of them cameras and their own cables, and gave no outage.

## The sweep

Each `what-if` loads a ledger and a planner from the view. Doing that for every part would be quadratic, so it was never tried on a site.

| Option | Why, or why not |
|---|---|
| A small ledger of only the chains on the part | Promotion from the reserve and contention read everybody's bookings, so it would be a second policy. |
| A model of repair, such as "enough free lanes nearby" | The same fault. The first release's forecasts were wrong for 5 of 9 parts for such a reason. |
| One rehearsal for each thread, which takes each failure back | Chosen. Statuses are immutable and bookings do not depend on order, so going back is replaying the changes in reverse. |

A test holds the sweep against a fresh rehearsal for every part of three overfull plants with protection, so a trace left behind shows.
Devices and their only links need no rehearsal, and parts that silence the same set share one. On the site that leaves 29,563 of 76,800
parts. The sweep explains no refusal, since one explanation costs about a hundred plans.

I expected planning to dominate on the site. It did not: two thirds went into passes over the whole plant, several for each failure.
Processor time for the site, on a busy machine, one run each and with the same result:

| | Seconds |
|---|---|
| As first written | 277 |
| `Connectivity` first looks near the source, and surveys the plant only if that finds no way | 188 |
| And a rewound ledger keeps an index from links to chains | 102 |

The index is off in a real ledger, where changes are many and failures few. What is left is flat: a fifth is still the survey, for
failures that do cut chains off.

"Unavoidable" has the meaning that protection gives it: the topology has no way around. That includes a single trunk, which is just what
an engineer wants to see. So those parts have their own table, and only devices and their cables shrink to a count.

The expected gap is a constant 0.1 s, the step of the verdict at which the rehearsal found room, and the loading of programs that the new
node lacks. On the mill a cut ring was foretold as 100 ms and took 80 to 100; a dead GPU node as 4,100 ms and took 4,050. The constant
is wrong for large failures on a busy controller, and a model of the planner's own time did not seem worth having.

## Capacity

Plain copies answer the wrong question: on the mill each stopped at the camera's own link. "How many more cameras?" needs new cameras, so
`--new-sources` adds devices to a copy of the plant. It is not the default, because a second stream from one camera is a fair question too,
and it is the one whose answer `apply` can confirm. The refusal points to the option when the source's link is what ran out.

## Other hardware

`plant -f --dry-run` already says whether the running plant can change. It cannot try other slots, and it demands room in both plants
at once. For a purchase neither matters. So the chains are written out and read again by id, as `get -o json | apply` would do on a new
cluster, with their grants as suggestions. The result is a ledger, so the sweep and `capacity` take `--plant` at no further cost.

## Spreadsheets

A converting command would leave two copies of the truth, and a sheet has no place for the timing or the jitter profiles. So the plant's
file names the sheets, and the one loader reads them. A row becomes the object that JSON would have had, so there is one set of checks.

Ignoring unknown columns would be unsafe: with a column "Delay (ms)" passed over, deadlines are proven on links with no delay. Refusing
them would refuse every real sheet. So they go into the description, unless they resemble a field that has no column.

## What trying it on the site showed

`down` during a sweep took 10 s and ended in a kill: the server waited for its running tasks, and only a closed socket abandoned one. It now
abandons them itself, after its loops have halted, so that no half-made result is sent. That took 0.9 s.

With the machine's load near 90, the site's sweep took 28 to 70 s and another client's p99 was 599 ms. That run had no baseline, so the
script now takes one. At a load near 30 it took 9 to 10 s, and the p99 was 58 ms against 41 without the sweep.
