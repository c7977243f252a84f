# N1815, open: untrue and missing statements on the live page

**Found by** an independent tester, which is a model, in a browser. Nothing has been tried, and there is no test.

1. A segment is drawn as "compute on undefined". `web/timeline.js` takes each hop without `link` for a stage.
2. Each link of a passive switch is 0% booked, in `hollowmere plant` too.
3. The longest gap of a graph that lacks a sink is far too short.
4. An edit ends that outage on the page, while it goes on.
5. Neither a device's host nor that a switch is passive is shown.
6. A cancel that a failed camera never confirmed looks complete.
7. A dead model is shown like a dead server.
8. A revoked graph's reason names a healthy camera (N1632).
9. A chain's panel does not say which change it is in.
10. A label's link finds nothing if it has `@`, `+` or `#`.
11. The recent decisions are empty after a restart or a restore.
12. The warning of a node's jitter leads to an empty list.
13. An armed model has its node's old samples, a forced commit reads like a passed trial, an exposed graph counts as protected, and a readmitted chain still reads "revoked" under the failovers.
