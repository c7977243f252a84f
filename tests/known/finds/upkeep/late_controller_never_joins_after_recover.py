"""Machines were set up anew, and a backup is restored on them while one is away, so `recover` starts a majority. The
third, "with its old data", never joins. In the control the machines were not set up anew."""
import shutil

from lib import CONTROL, Cluster, cell, main, need


def test(root):
    c = Cluster(root).up(cell(1), "--agents", 1)
    backup, first = c.backup(), c.controllers[0]["data_dir"]
    c.stop(*c.controllers)
    if not CONTROL:
        for one in c.controllers:
            shutil.rmtree(one["data_dir"])
        need(c.cli("init", "--data-dir", first, "--plant", c.file(cell(1))).returncode == 0, "init")
        c.start(*c.controllers)
        need(c.ready(), "the new cluster is not ready")
        c.stop(*c.controllers)
    need(c.cli("init", "--data-dir", first, "--backup", backup, "--replace").returncode == 0, "restore")
    need(c.cli("recover", "--data-dir", first, "--accept-data-loss").returncode == 0, "recover")
    c.start(*c.controllers[:2])
    need(c.ready(0, 1), "the majority is not ready")
    c.start(c.controllers[2])
    return not c.ready(2, seconds=12), c.log(c.controllers[2])[-1]


main(test)
