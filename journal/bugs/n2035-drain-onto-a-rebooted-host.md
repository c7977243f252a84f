# N2035, open: a drain onto a host that has just rebooted stops the line

**Found by** an independent tester, which is a model. It came with the fix of N64, which is kept since that bug was worse.

**How it showed.** A spare host rebooted in 3 s, and the other was drained. The camera got no turn for 5.8 s, while the chain said `running`.

**Cause.** After a boot the agent serves no device until 10 s past its saved time, even if plant time has never gone back. The controllers do not know of that wait.

No fix has been tried, and it has no marked test.
