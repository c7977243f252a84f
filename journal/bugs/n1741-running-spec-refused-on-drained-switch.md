# N1741: the running spec could not be put again

**Found by.** A review of the design by a model.

**How it showed.** A camera's first switch was drained, and a slow move to another camera began. A put of the running spec got `path_unhealthy`.

**Cause.** Only the newest spec excused a device on a drained switch.

**Fix.** Each version in force does.

**Test.** `WayBack.N1741…`. It was seen to fail without the fix.
