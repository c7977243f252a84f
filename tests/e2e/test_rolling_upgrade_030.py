"""The upgrade of test_rolling_upgrade.py, from release 0.3.0 and with batches."""
import unittest

import test_rolling_upgrade as base


@unittest.skipUnless(base.RELEASE_030.exists(), "release 0.3.0 is not built")
class RollingUpgrade(base.RollingUpgrade):
    previous, previous_version = base.RELEASE_030, 2

    def put_a_batch_meanwhile(self):
        self.cluster.put({**base.BATCHED, "readmit": True}, wait="running")
