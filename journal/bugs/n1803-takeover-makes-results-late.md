# N1803: a drain of a PLC's host made results late

**Found by** an independent tester of the fixes, which is a model. With a period and a deadline of 20 ms, ten drains gave about 20 of them.

**Cause.** The fix of N1704 waited for the former copy, whatever the deadline.

**Fix.** It waits no longer than until the former copy's last result would be late, which leaves the new result its whole time for writing.

**Test.** The tester's scene, which needs a quiet machine, since it counts milliseconds. It has no test in the repository.
