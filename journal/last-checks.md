# The last checks of 0.4.0

Three independent testers that are models tried 61fe3286, and a fourth tried the fixes that had had no retest. In under an hour they found 25 bugs, nine of them of rank 1. Nine were wholly or partly regressions.
Two more read the new fixes and tried to break them. They found seven, of which four were regressions. A third found two rests of N348's fix.
Every new look has found new bugs, so the README's list is what we know, and not all that there is.

The worst was [N336](bugs/n336-stakes-lag-behind.md): a fix of ours let the controllers' ledgers differ. The fingerprint stopped the odd one out, but only after it had confirmed a put.
Its lesson is that an index in the ledger may read only what is sure to renew it. Reading for that found [N351](bugs/n351-a-stale-index-of-links.md).

Nearly all the others lie where features meet: a timed change with a repair, a graph's trial with a quiet camera, and an upgrade with either.

## What held at 61fe3286

| Check | Result |
|---|---|
| Whole records: 6 runs, 19,920 revisions, 128 faults | No lost answer, stale read, overbooking or falling count. One run missed 29 healthy cycles, probably since other clusters shared its cores. |
| Keys, damaged disks and plant changes: 11,511 revisions, 102 faults | Clean |
| 609 restarts from snapshots, amid faults | The ledgers agreed. |
| 279 restores, 76 runs of `recover`, and 237 swaps of an agent's release | No process died, and every cluster came back. That checker does not hold restored specs against a model. |
| About 110,000 results at real sinks, through moves, drains and kills | None came twice or out of order. Of about 139 broken specs, four passed their trial. Two of those fit N346, and two were not traced. |

The one whole record with attached chains ran at a load of 99 on 32 cores. It had 120 late frames and some wrong counts, which nobody traced.

## Checks that were changed

Each was read by someone who did not write it.

- The simulation lets a timed change join another changeover without calling it a second effect. It demands the same spec, generation and time.
- It expects no `readmit` chain back on a drained host. It asks the product's own function, so it cannot see that rule being too wide.
- It checks again that an undo which makes room follows a failed trial. That had been lost.
- N244's test accepts an empty `made_by`, where the marked one asked for the right node. A new marked test has the rest.
- N120's test gives `schedule` the whole saved list. A bare spec that names a removed node is still refused.
- The outside checker lets a chain that an undo interrupts lose the frames on their way ([N363](bugs/n363-undo-interrupts.md)).
  Its reader found that wider than its reason: it does not check that the old spec really no longer fitted, so a needless interruption would pass.
- The fixture's recorder no longer counts grants, since full protection may be by fallbacks.

## The fault test can still fail

`test_real_programs` met [N364](bugs/n364-late-trial-after-a-failure.md), which is open, once in about 100 runs. Its workload is seeded, but its timing is not.

## Leads that nobody has followed

- A trial that stays open adds up stray failures, so three might take a sound spec back much later.
- `hindered_us` is not renewed if a timed change already had a hindrance. N284's fix also frees a reservation when the last try succeeds.
- A restore or `recover` drops the room that a changeover's undo holds.
- Running `certs` again renews every key in its folder, so `certificate revoke` of such a file revokes one that is not in use.
- A keyed retry may get 400 if `cycle_us` has changed since. `watch ID` may not tell of a retire after a 410.
- Seen once each: no program can attach at a device whose id has 253 bytes; a cancelled `apply --at` exits with 3 but prints "Set for"; a first spec whose model fails every frame said `running` after a displacement and a restore;
  a drain moved a chain to a broken copy while its camera's program was away; with two faults a graph lost its PLC to a lower priority.
- N132's fix has not run on real processes, since this kernel lacks the action of `tc` that drops packets.
