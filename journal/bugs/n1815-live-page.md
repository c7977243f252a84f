# N1815: untrue and missing statements on the live page

**Found by** an independent tester, which is a model, in a browser.

| It showed | Cause and fix | Test in `test_page_passive`, unless named |
|---|---|---|
| A segment as "compute on undefined" | Each hop without `link` was taken for a stage. A stage is now one with `node`, and a segment names its links. | `test_a_chain_has_the_times_*` |
| Each link of a passive switch 0% booked, in `plant` too | Only slots were added up. A paced link now has the sum of its rates. | `test_a_link_is_as_full_*` |
| No device's host, and no switch as passive | The API did not tell. `explain` and a node's answer now do. | `test_a_chain_has_the_times_*` |
| A short "longest gap" beside a graph that still lacks a sink | That graph is left out of the figure, which says so. | `test_page_outcomes.Graphs` |
| An edit as the end of that outage | Any request ended it. After an edit, the status decides. | The same |
| A cancel as complete, though a failed camera had not confirmed it | Ended changes were sent without `unconfirmed`. | `test_a_cancel_that_*` |
| A dead model like a dead server | A failover's cause has its program. | `test_a_dead_model_*` |
| Nothing for a label with `@`, `+` or `#` | The page escaped more signs than a selector knows. | `test_a_labels_link_*` |
| A chain with no second path as "protected" | It lacked nothing that it could have. The count now needs a second path. | `test_a_chain_with_no_way_around_*` |

These were changed too, and have no test: a chain's panel names its change and the grants of its other spec; an empty list of decisions says why; a warning of jitter leads to its node;
an upcoming grant shows no samples; a warning is printed once; a revoked chain's row says that it has come back; a long revision wraps at its commas.
The reason that named a healthy camera is N1632.

**A commit by hand** read like a passed trial, and a cancel's `-m` was not shown, since the change's record had neither. It now keeps who has decided it, from feature version 5 on. The API, `changes` and the page show that.
`Changes.N1815…` and `test_n1815_*` in `test_page_outcomes.py` test it.

A dead model's gap can stay an estimate where the PLC had no miss, since no miss looks like a sink that has yet to report. It is shown as an estimate.
