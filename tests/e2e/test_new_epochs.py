"""A restore or an override begins a new history, while agents, clients and controllers hold things of the old one."""
from __future__ import annotations

from pathlib import Path

import harness
from harness import chain, run, wait_for


class NewEpochs(harness.TestCase):
    def setUp(self) -> None:
        super().setUp()
        self.cluster = self.start()

    def back_up(self, name: str = "backup") -> Path:
        self.cluster.cli("backup", self.folder / name)
        return self.folder / name

    def test_counts_do_not_fall(self) -> None:
        cluster = self.cluster
        cluster.put(chain("weld"), wait="running")
        backup = self.back_up()
        wait_for(lambda: cluster.delivery().get("weld", {}).get("cycles", 0) > 20, "some cycles")
        cluster.call("DELETE", "/v1/chains/weld")
        wait_for(lambda: not cluster.status("weld")["grants"], "its last cycle")
        for index, (command, *options) in enumerate((["recover", "--accept-data-loss"],
                                                     ["init", "--replace", "--backup", backup])):
            before = cluster.delivery()["weld"]["cycles"]
            cluster.down()
            run(command, "--data-dir", cluster.controller(index)["data_dir"], *options)
            run("up", "--dir", cluster.dir)
            self.assertGreaterEqual(cluster.delivery()["weld"]["cycles"], before)
