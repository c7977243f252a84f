# N1698: the exported rate limit lay at 106% for a file copy

**Found by** an independent tester, which is a model.

**How it showed.** Full frames were charged 1,453 bytes each, and take 1,538.

**Cause.** Linux adds the stated overhead once for a whole train of segments.

**Fix.** The scripts let no port make or merge trains (`gso_max_segs 1 gro_max_size 0`).

**Test.** `test_switch_setup.test_n1698_*`.

**Cost.** The kernel splits TCP and the agent's own trains in software. That was not measured on a real card. The scripts need iproute2 5.19.

**Left.** Trains that a container hands to its host are still counted once.
