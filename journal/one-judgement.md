# One judgement of health

The verdict on recent misses has since moved into the ledger: see [a-truthful-page](a-truthful-page.md).

`status`, the page and the metrics each had their own list of what is wrong, and the lists differed: a failed link was "All is well"
on the page, a stuck drain was "Healthy" in `status`, and after all agents had been paused for 11 s all three were content.
Now `api/attention` makes one list, sentences included, and the three only repeat it.

- **Recent misses.** Sinks count since a chain first ran, so a week of good cycles hides a bad minute. A window in the agents would have
  changed their records and how those merge. Asking the agents when `status` is called would make it wait up to 2 s for the very agents
  that are in trouble, and needs a quorum. So each controller takes a reading every 2 s (less often on a large plant) and keeps the
  differences for the chains that missed. The price is one read barrier in the log for each reading, also on an idle cluster.
- **Young chains.** The promise is judged from 10,000 cycles on, which let a chain at 95% pass. A chain that has missed 11 cannot reach
  99.9% of its first 10,000, so it is named at once.
- **Drains.** Whether a chain is stuck takes a what-if, too dear for a page that asks three times a second. Any chain on a draining part
  is listed, and the alert waits 10 minutes.
- **Alerts.** A repair with a long gap really puts a chain below 99.9% for the 5 minutes of the window, and `status` says so. The alert
  waits 7 minutes, so only misses that go on wake anybody.
