# N2303: under `up`, a device's socket led to either host

**Found by** an independent tester, which is a model. The manual promises the first host, and 11 of 20 starts gave the second.

**Cause.** The agents share one folder, and each replaced the link when it got its slice of the plant.

**Fix.** Only a device's first host replaces a link that leads to a socket.

**Test.** `Attached.N2303*`.
