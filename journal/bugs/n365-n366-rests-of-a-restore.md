# N365, N366: what the fix of N348 misses

**Mended in 0.5.0.** After a restore, a status names each node that has not been heard since. Its chain does not say `running`, nor its timed change `ready`.
The tests are in `tests/e2e`: `test_timed_faults.py` for N365, and `UnreachableNodes` in `test_new_epochs.py` for N366.

**Found by** an independent tester that is a model, in its retest of [N348](n348-restore-onto-unreachable-node.md). The causes are from reading.

**N365.** A node is unreachable when the backup is made. Its agent returns, a timed change on it is cancelled, the agent is cut off again, and the backup is restored.
The change says `ready`, switches onto the dropped grant, and loses its startup time: 101 cycles in both runs. `begin_epoch` settles no chain, so the stored `hindrance` stays as it was.

**N366.** A chain with `"protection": "edge"` on a plant of two edge nodes is retired after the backup, and its node is cut off at the restore. It says `running`, and none of 120 cycles came.
Its move finds no place that is also protected, and no silence starts its fallback.

**A cost of that fix,** from the same retest: the move is one-way. After a `recover` that lost nothing, a working chain leaves its unreachable node. If its new node's program then dies, it is revoked, where it used to run on.
