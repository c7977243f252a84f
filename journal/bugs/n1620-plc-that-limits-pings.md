# N1620: a PLC that limits pings was called `failed`

**Found by** an independent tester, which is a model. A sound PLC answered 100 pings and then one a second. Its chain was revoked. With a milder limit its stretch was `degraded`, and new chains were refused.

**Cause.** A host trusts a device after 40 answers in a row, which a limit with a larger burst lets through. After that, its silence was the same as a dead device's.

**Fix.** The host already [knocks](n1586-lost-on-the-plcs-cable.md) after a lost ping. An answered knock now speaks for the device too (`agent/device_watch.cpp`):

- It puts off a silence until no ping has been answered for 1.2 s. If a firewall answers for a dead device, the verdict is then final at once, and its chains still have their two seconds.
- After two lone answers with only knocks between them, the device surely limits pings. Several hosts share those answers, so the knocks then vouch for 10 s.
- Lost pings degrade a stretch only if a knock was lost too within 30 s, as on a lossy cable. Those of an outage do not count.

**Not chosen.** More answers before trust only move the threshold. To stop watching such a device would hide its death.

**Tests.** `Knocks` in `tests/agent/device_watch_test.cpp`, and `test_n1620…` in `tests/networks/test_hosted_devices.py`. The test that had a device fail after 0.5 s of knocks alone now asks for that after 1.3 s, with the date of the last ping.

**Cost.** Such a device gets up to 20 knocks a second from each host, for good. Behind a firewall that refuses in its place, a dead device fails after 1.25 s instead of 0.9 s, or after 10 s if it limited pings, and lost pings do not show a lossy cable beyond that firewall.

**Still open.** If the device has two hosts, one may get all of its answers. The other then misses it after 1.2 s, which revokes a chain whose program is only there. `Knocks.CoverTheFirstSuchGapToo` is marked as expected to fail.

**What nobody can know.** A device that limits pings and also ignores port 7 looks dead for as long as a verdict may take.

A tester measured one more cost, in one run: a cable that lost 9% was `degraded` after 7 and 19 s, where it had taken 6 s.
