# Checking histories from outside

CI now applies the timed rules too, unless the host stalls: see [changed-tests](changed-tests.md#stricter-than-before).

## The problem

The seeded simulation runs the real cores, but not the sockets, threads, HTTP and files around them, and it reads the same
types that the ledger writes. A mistake in either place would pass it. So a second check was written from the promises
and the API alone, without reading the ledger, controller, replica or agent, in another language, and it sees only what a client sees.

## How to decide linearizability

| Option | For | Against |
|---|---|---|
| Search all orders, as Knossos and Porcupine do | Trusts nothing that the system says of its order | Every chain shares the backbone, so a history does not split by id. Each unanswered request stays open for ever, and a 60 s run has about 600 attempts without an answer. Not built. |
| **Take the event stream as the claimed order, and test the claim** | One pass; a violation names two operations | Needs a stream without a gap, which is a promise anyway |

Each operation gets the earliest revision at which its answer is true and that is no older than anything seen before it
began. An earlier choice never hurts a later operation, so greed is exact and nothing is searched.

Two things made it work:

- **Every put has a spec of its own** (a serial number in `deadline_us`). So each change in the stream names the request that
  made it, and "refused but took effect" and "took effect twice" are look-ups.
- **A retire has no such mark.** Each retirement is paired with a request of its own that could have made it. For the same
  reason a retire counts as inside an atomic changeover only when no other request could have made it.

A 409 is checked only for changing nothing. Whether there really was no room depends on the search, which may
give up.

## Does it see anything?

Doctored histories show that each check can fire, but I wrote both sides of those. So I linked the simulation's four planted
bugs into the real program, and gave each one run of 40 s with seed 1:

| Planted bug | Violations |
|---|---|
| No quarantine | 285: streams disagree, acknowledged puts lost |
| No recheck in log order | 20 overbooked revisions |
| A read from a stale replica | 4 |
| An answer before the sync | **0** |

The last is blind by construction: `kill -9` leaves the page cache. Four stale reads in 40 s is thin too, which is one
reason for the long runs.

The first 1,100 faults looked thorough and were not: every data directory ended with its first snapshot, of 1,247 bytes. The
log is compacted at about 50 MB and a run wrote 2 MB. Making enough revisions would have drowned the Python checker. A
refused atomic changeover goes through the log but takes no revision, so one client now sends those, and a run compacts
several times.

## What it found

| Finding | Seen as | Kept in `test_contract.py` as |
|---|---|---|
| `wait=running` answered 200 with a later client's spec | In the first run, and 43 times in the next 474 faults | `test_a_retry_that_waits_gets_its_own_spec_not_a_later_one` |
| A refused plant change did not use up its key, so a delayed twin could be applied | Two different answers for one key | `test_a_late_retry_does_not_undo_a_later_plant_change` |

Both were in the thin layer above the ledger. The old, empty and damaged disks broke nothing.

One timed check failed, with twelve clusters side by side at a load average of 107 (seed 108, five controllers, TLS). Two
dead nodes were suspect after 0.5 s, but failed only 1.9 s later, with no election and with reads answered in 0.23 s at
worst. Their chains were revoked after 2.41 s.

## Where the checker was wrong

- It reported an overbooking because it took the `revision` in a plant change's answer as the moment of the change. It is
  only a bound. Between the request and that revision, either plant now counts.
- It reported a healthy chain that lost a grant: a standby that was still installing on a node whose agent had lost the
  controllers. Giving that up harms nothing, so a grant that has not started no longer counts while the chain lives.

## Timing stays out of CI

A starved agent really is silent, so on a busy machine "healthy chains keep their grants" and "two seconds" could fail with
no bug. CI runs the checks that hold at any speed, and requires the cluster to come back and every running chain to deliver.
The long runs add `--timed`.
