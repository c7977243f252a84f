# N1592: a time service that slewed one clock made frames late everywhere

**Found by** an independent tester, which is a model.

**How it showed.** The leader's machine slewed at chrony's default limit of a twelfth. Plant time moved by 1.2 s in 15 s, and 39 to 67% of the frames between two other machines were late. A slewed server lost its own frames.

**Cause.** Linux slews the monotonic clock with the wall clock. Agents are corrected every 100 ms, so they were up to 8 ms apart in between.

**Fix.** Controllers and agents measure the slew against `CLOCK_MONOTONIC_RAW`, and take off what is faster than 300 ppm ([the rule](../keeping-time.md)).

**Tests.** `Slew.*` and `Drift.N1592*`. They use new calls, so only the tester's scripts were seen to fail before.

**Cost.** Three readings of a clock in each round. A program's `release_us` and `finish_by_us` are on the slewed clock, and are worked out when its turn begins. So during a slew they can be off by a twelfth of the time until then.
