# N368: the live page said things that were untrue of graphs and of timed changes

**Found by** a tester that is a model, on 0.4.0, in a browser.

**Graphs.** One that lost a branch showed a green "running again" while a PLC had nothing, and its row never learned where the branch went. The history had an entry only when another grant took over, and
did not say what that grant lacked. It now has one whenever a graph's `without` changes, and an outage lasts until that is empty.

**Timed changes.** The page worked out a changeover's fate from the history of its first chain, and kept that in the tab. So two changes for one time shared an entry, a cancel could be pinned on the wrong one, and a reload lost all.
The ledger now keeps each change with its state, and the page only draws that. A failed trial stays on the overview for the same reason.

**Smaller ones.** The gap of a chain that was set for later counted from the failure. On a phone the gap was off the screen, and "Needs attention" came last. A long revision ran out of its card, and five phrases misled.

**Tests.** `tests/e2e/test_page_outcomes.py`. All four fail without the fixes. The long revision and the phrases have no test.
