# A controller's memory

Under constant change a controller on the site peaked at 1.22 GiB, against a target of 1. Chains alone need 0.45.

## Where it was

jemalloc's own profiler (`MALLOC_CONF=prof:true,lg_prof_interval:32`, read with `jeprof`) gave the live heap. Before, it was
taken after 0.6 million changes, when the tables were not yet full; afterwards, after 1.2 million. In MB:

| Holder | Before | After |
|---|---|---|
| Snapshots: the last one, kept for followers, and the next being encoded | 130 each | 1 |
| Statuses, specs and grants, whether live or pinned by decisions, retirements and revisions | about 450 | about 250 |
| Decisions and retired statuses, encoded, with their keys and ids | | 125 |
| Log entries since the snapshot, and the trail | 92 | 72 |
| Five planners' pictures and routes, and the ledger's bookings | 175 | 235 |

The pictures grew because the second run was longer and had touched more rows. A status is about a kilobyte in memory, in a
dozen blocks, and a third of that when encoded.

## Snapshots

| Option | Verdict |
|---|---|
| Map the file, and send pieces from the mapping | A page fault on a slow disk would stop the replica's thread, and its heartbeats. |
| Read each piece on another thread as the window opens | The least memory, but a hand-over for each piece, a file that must outlive its replacement, and decay found only by the receiver. |
| Ask the ledger for a fresh snapshot when a follower needs one | The replica would have to call upwards, and encoding takes longer than reading. |
| **Read the whole file back when a follower needs it, and drop it afterwards** | Taken. The checksum is checked before a byte is sent. The leader holds 130 MB more for the second or so of a transfer. |

The encoding now goes to the file a megabyte at a time, and the frame's header is written last, so the format is the same.
That also removed a thread. The price is that the frozen view lives while the disk writes (0.6 s), and not only while
the encoder runs; a second view is dropped meanwhile, so a slow disk cannot pile them up.

One failure is new: the file may have decayed since it was written. Stopping the controller would turn one bad file and one
empty member into a lost majority. So the leader steps down once, and lets a member with a whole file lead.

## Decisions and retired statuses

They are written once and almost never read. Encoding each when it is made would have added to the one thread that limits the
rate. Encoding them during snapshots is free, but a snapshot comes every 250,000 requests, so nearly all would still be loose.
`ledger/archive.h` keeps pages of 512, and the sweeper swaps a full page for its encoding. The controller's thread gains
too: it used to free each status when it was 250,000 decisions old and in no cache. A snapshot copies the pages' bytes.

The first version cost the sweeper 7.4 µs a request, all of it cache misses, which would have filled two thirds of a core at
90,000 a second. With prefetching it is 3.4 µs.

Not built:

- *Encoding the revisions too.* Most of their specs and grants are shared with live chains, so on paper they pin 110 MB and would
  take 80 encoded, for two and a half times the encoding work.
- *Compressing the pages.* Using a retired id again would then unpack 200 kB on the controller's thread.

## Result

The soak's peak fell from 1,246 to 879 MiB over 4.9 million changes, although huge pages came in meanwhile. We had hoped for 800.
The live heap is about 700, and a third of that is the planners' pictures. Returning freed pages after 1 s instead of 10 s gave
825 against 838 MiB in a short run, so the allocator was again left alone.

A run of 10 minutes and 42 million changes is not quite flat. The peak of each minute was 877, 887, 901, 909, 914, 948, 965, 978, 982 and 991 MiB.

## Why it crept, and where it ends

One controller on the site grew from about 940 to 1,225 MiB over 16 million changes, while the profiler's live heap stayed between 770 and 900 MB. **Wrong guesses: the rows of slots, and the
delivery counts.** The counts do grow with each new id, by about 10 MB there, and end at 200,000 rows for an agent.

The allocator said that it held 975 MiB, and the kernel 1,245. The difference was as large as the process's huge pages. When the allocator gives back a part of a huge page, the kernel splits it. Later `khugepaged`
fills the hole to join it again, a few megabytes in ten seconds, and the allocator never knows.

| Option | Verdict |
|---|---|
| Give nothing back, or only whole huge pages | Flat, but at the sum of every thread's peak. |
| No huge pages | Loses what they gain on a fresh heap. |
| **A huge page that was split stays split** | Taken. It is one more `madvise` at each end of a range, and the process had about 340 mappings. |

Then one controller with one agent took 30 million changes in 40 minutes, on a busy machine (`hollowmere bench --part rate --controllers 1 --agents 1 --planners 4` on the site).
The median of each ten minutes' samples was 923, 936, 946 and 1,009 MiB, and the samples lay between 912 and 1,112. The last quarter rose to 1,110 and fell back to 985; the run also had a stall of 10 s.
The most at any instant was 1,317. So it stays at about 0.95 GiB, with swings, and a slow rise of 1 MiB a minute is not ruled out. Three controllers were not run this long.

Only about 100 MiB of the heap is still in huge pages after a minute of change. Whether they gain their 20% in a long run was not measured.
