# N1611: a chain on a lossy camera cable was revoked by any other failure

**Found by** an independent tester, which is a model. A hosted camera's cable lost 7%, and its chain ran on. When its server died, it was revoked beside an idle one.

**Cause.** A chain may stay on a degraded link rather than be revoked. But this loss is a condition of the ways over the cable, and every bad way was closed even then.

**Fix.** A displaced chain also remembers the links under which its degraded ways are filed. As a last resort it may take any degraded way over a link that it remembers, so it can change hosts as well.

**Test.** `AChainOnALossyCameraCableIsRepairedWhenItsServerDies` in `tests/simulation/one_switch_test.cpp` failed before the fix, for the stage's server and for the host.
