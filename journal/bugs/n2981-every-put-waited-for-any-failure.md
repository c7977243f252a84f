# N2766, N2981: every put waited for any failure

On separate machines, changes of the hosted campus waited 13.7 s at p99, and one load stood still for 6 s at a time. Noisy hosts kept some chain displaced, or some silence unjudged, nearly all the time, and either held up the puts of the whole plant.

A put now waits only in the [vicinity](../brief-searches.md#what-changes-waited-behind) of those chains. The tests are `HostedCampus.*` in `tests/repair/campus_test.cpp`.
