"""Open bugs of going back to earlier data."""
import shutil

import harness
from known import demand, expected_failure


class OpenRestores(harness.TestCase):
    @expected_failure("N1514")
    def test_no_revision_is_used_again_when_every_directory_is_put_back(self):
        """As on the way back from an upgrade, if `recover` is left out."""
        cluster = self.start(controllers=1, agents=1, traffic=0)
        directory = cluster.controller(0)["data_dir"]
        cluster.down()
        earlier = shutil.copytree(directory, self.folder / "earlier")
        lost = cluster.up().put(harness.chain("lost"), wait="running")["revision"]
        cluster.down()
        shutil.rmtree(directory)
        shutil.move(earlier, directory)
        kept = cluster.up().put(harness.chain("kept"))["revision"]
        demand(kept > lost, f"revision {kept} comes after {lost}")
