# Less work for a decision

[Moving work off the controller's thread](splitting-the-thread.md) gained 6%, so the next attempt was to do less. The aims were twice etcd's puts,
and twice the 3,500 fully protected decisions a second that 0.2.0 had made on 8 cores, on a site of rings and daisy chains.

**Protected decisions are 2.0 to 2.7 times 0.2.0's, but not 7,000 a second. Plain ones stay at 1.2 to 1.5 times etcd's.**

Unless they say otherwise, the figures are from an idle 32-core AMD EPYC virtual machine, with the builds in turn, three times.

## Protected chains

`bench/protected_rate.py BINARY HALLS` retires, adds and moves 20,000 fully protected chains. `HALLS` has 10,000 edge nodes on rings and daisy
chains, and came from a generator outside this repository. 0.2.0 makes only 1,500 to 1,900 a second there. The 3,500 came from another script, which we
do not have, so only the ratio compares. The second column is the peak of `bench/overload.py`: puts a second on a tree, each followed by its retire, with 2 cores a controller.

| Build | On the halls | On the tree | The controllers' µs for a put on the tree |
|---|---|---|---|
| 0.2.0 | 1,516; 1,639; 1,916 | 5,376; 6,064; 5,423 | 1,019; 918; 1,001 |
| Before (a28321f) | 1,265; 1,268; 1,502 | 5,169; 5,041; 5,494 | 1,084; 1,109; 1,014 |
| Gates, and a reserve that changes only its own slots (fcd74e6) | 3,679; 3,013; 3,704 | | |
| The same, and a release that stops early (1abb8f9) | 4,078; 3,583; 3,905 | 8,328; 7,768; 7,808 | 642; 697; 695 |
| Only the leader plans, on the third row | 2,047; 2,213; 1,913 | | |

The third row also has draws that are worked out once for a fallback (39d8284). The fourth has the new encoder and fewer threads too.
On the halls, `schedule` wrote the same ledger, byte for byte, before and after the gates and the reserve.

**Wrong guess: planning dominates.** Booking did. Up to five copies of the bookings follow each change in each controller: the ledger's, and those of
the repair, admission and two background planners. In a profile the reserve and the sharing of slots had about 40% of the samples, and the search a fifth.

### The reserve

For each resource and covered part, a booking added up a whole row, and a release did so for every other part until the slots were explained.
A link's draw is one or two slots of eighty.

| Step | Result, on a busy machine |
|---|---|
| One sorted list of draws for a resource, which changes only the slots that it touches. A hop that its twin has slot for slot, or not at all, is not cut into pieces. | With the gates, 4,300 µs a decision became 1,670 |
| A release rebuilds from all draws | `raise_to` and its sums were still 15% of the samples |
| Each draw has a bit for its slots, and those without a common bit are skipped | No help for long jobs on a spare node: 17% on the tree |
| The release also stops once every slot holds what it did | 7% on the tree |

Not built: a row for each part, or a list for each slot. Both take too much memory on a large plant.

### Gates

58% of `schedule`'s time went to questions about the topology alone: is there a way around this switch? The route search answers with penalties, and
visits every switch of the plant before it pays one. A ring of cells that hangs on one switch always has to. The topology already knew such pockets, so
it now names their *gates*. Those are neither penalized nor asked about, and a search that has reached the sink's gate forgets all else.
By itself that took a plan from 654 to 193 µs, on a busy machine.

### Why it had fallen below 0.2.0

It was 17 to 23% lower on the halls, and between 17% lower and 1% higher on the tree. On the tree, four fifths of the extra time was in the three threads
that book. The repair planner does nothing but book, and took 1 to 25% more. Since graphs, two grants share a slot only for
the same message, so each comparison first walks both. That took sharing from 7.8 to 10.4% of the samples on the halls, and it ran for each covered part, twice for each booking.
This explains where the time went, but not all of the halls' loss. We did not bisect, since that code is gone.

## Plain chains

`hollowmere bench --part rate --clients 2048 --duration 7s`, with the threads' time taken as in `bench/scale/decision.py`. etcd made 36,400; 35,500; and 35,600 puts a second in the same runs. The three ways are in
`bench/scale/three_ways.patch`, which applies to 6c6eca9. Each is against the second row.

| Build | Decisions a second | All controllers' µs for one | One archiver's |
|---|---|---|---|
| Before the encoder | 51,200; 51,800; 50,900 | 333; 351; 338 | 19 |
| An encoder with its own buffer; **kept** | 49,300; 53,200; 51,100 | 332; 330; 326 | 16.5 |
| Only the leader plans, with four admission planners | 45,500; 49,300; 48,600 | 288; 274; 280 | 15 |
| A drained grant ends with no revision | 52,100; 55,700; 50,300 | 309; 302; 348 | 14.5 |
| Grants and specs keep the log's bytes | 52,000; 54,500; 48,300 | 306; 302; 339 | 12.5 |
| Without readers, courier and sweeper (1abb8f9) | 47,900; 49,600; 43,100 | 311; 302; 337 | 15 |

- **Only the leader plans.** The clients went straight to the leader, so this is its best case, with nothing forwarded. It saves 15% of the processor time, since the followers'
  admission planners book nothing. But the leader's thread takes 21 µs a decision in place of 17, and is then full. With protection it loses a quarter to a half,
  because one controller's planners do the work of three. It would also need the old way kept for a cluster that still has 0.2.0.
- **No revision for a drained grant.** A decision is 1.7 revisions in place of 2.4. The grant must still be released everywhere, so only the archiver gains. And it is not
  allowed: a status lists all that holds capacity, and every change of a status takes a revision. In two of three runs the controllers gave different statuses for one revision.
- **The log's bytes.** The archiver saves a quarter, and compressing, freeing and fresh pages remain. Every live grant and spec would carry its bytes, and
  those that 0.2.0 wrote need not be what we would write, so equal ledgers could give different snapshots. Not worth 4% of the processor time.
- **The encoder.** [A buffer under protozero](rate-after-the-rebuild.md) had gained nothing, because the cost is in its appends and in moving each nested message. Writing the same bytes
  ourselves saves the archiver an eighth. The rate did not move.

None moves the rate by more than its spread. Twice etcd's would leave the controller's thread 14 µs for a decision, and it takes 17 to 22. Its profile is flat: no function has over 6%.
What is left is to split the ledger by site.

## A request's waits

A request's states are one enum (`admission/pending.h`), and each transition is checked.

- **A client that has gone.** A timer or a system call for each request would cost more than it saves. So a connection has one timer of 100 ms, and asks the kernel only if the same request is still
  waiting. A client that has closed its end may still be reading, so it gets a 429, and only for a put whose planning has not begun.
- **A draining grant.** A refusal waited for the chain's draining grant, whether or not that was in the way. It is now planned once more without it, and waits only if it then fits.
  A request that makes room still waits, since the grant may be in the way of its moves.
- **Advice.** A key must give the same answer each time, so advice has to be in the log with its refusal, or not in the answer at all. On a small plant it still delays its own refusal,
  by up to 10 ms. Reading the chains alone takes about a microsecond for each, so above 10,000 it cannot come in time. Yet a few refusals loaded a background planner, which took up to 6% of the samples in a flood. There a change now goes without at once,
  and a dry run gives the advice.
