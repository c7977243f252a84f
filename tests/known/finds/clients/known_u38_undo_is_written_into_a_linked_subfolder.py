"""`apply -f DIR --undo FILE` writes the undo file into a linked subfolder of DIR, where the next run reads it with the
chains. That run then brings back the chain that was pruned. With --control the subfolder is a plain one, and the
command refuses."""
import os
import shutil

from lib import CONTROL, Cluster, LINE, PRUNE, cell, line, main


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        os.makedirs(c.tmp + "/chains"), os.makedirs(c.tmp + "/elsewhere")
        os.mkdir(c.tmp + "/chains/line4") if CONTROL else os.symlink(c.tmp + "/elsewhere", c.tmp + "/chains/line4")
        shutil.copy(c.file(line("weld", None, **LINE)), c.tmp + "/chains/line4/weld.json")
        c.run(line("weld", None, **LINE)), c.run(line("old", None, **LINE))
        undo = c.tmp + "/chains/line4/back.json"
        first = c.cli("apply", "-f", c.tmp + "/chains", *PRUNE, "--undo", undo)
        between = c.get("old")["state"]
        second = c.cli("apply", "-f", c.tmp + "/chains", *PRUNE)
        return (
            os.path.exists(undo),
            (
                f"apply --undo exits with {first.returncode}, and old is {between}; the next apply exits with"
                f" {second.returncode}, and old is {c.get('old')['state']}"
            ),
        )


main(test)
