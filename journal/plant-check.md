# The leader decides no plant that would not load

A change of the plant used to be checked against the chains that it seemed to touch. That guess was made in four places, and was wrong in six ways:
[N1501](bugs/n1501-added-cable.md), [N1502](bugs/n1502-put-beside-plant-change.md), [N1512](bugs/n1512-removed-camera.md), and [N1525, N1535 and N1536](bugs/n1525-n1535-n1536-way-back.md).

**The rule.** One function, `chains_broken_by`, proves everything that `claims_of` lists, and books the whole ledger into a fresh `Occupancy` of the new plant.
The controller that gets the change calls it on a view, for a refusal that names the chains. The decider calls it again in log order. It skips only the proofs of statuses
that have not changed since, and below feature version 5 not even those, since the proposer may run 0.5.0.

A fault that a grant has already, word for word, does not count against the new plant. Otherwise one repair during an open edit would block every change.

## What 0.5.0 has stored

Loading used to throw if the ledger was overbooked. That turned one wrong grant into a cluster that could not start, and into backups that could not be restored.
Mending while loading was no answer either: controllers load at different entries, and would differ.

So a ledger loads as it is, and the leader's next entry takes away what does not fit or has no proof. Grants that carry frames stay before spare ones, and the older before the newer, as in the converter.
Priority does not decide, since it never takes room from a healthy chain. The entry uses no new field, so 0.5.0 can follow it. Replay is as strict as before.

## Cost

The decider books the whole ledger for each change of the plant, so decisions wait longer for one (N715).
These are milliseconds of processor time, with 3,000 chains, from one run each on a busy machine. The site with all its chains was not measured.

| Plant | A change, before | A change, now | Once, at feature version 5 |
|---|---|---|---|
| The steelworks | 3 | 12 | 14 |
| The same with passive switches | 28 | 52 | 63 |
