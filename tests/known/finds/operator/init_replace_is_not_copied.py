"""`init --plant --replace` on one stopped controller sets its ledger aside, exits with 0 and says "Run init on no
other: they copy from this one". They do not, and none of the three serves again. The control gives `--backup` in place
of `--plant`."""
from lib import CONTROL, Cluster, cell, main


def test(root):
    c = Cluster(root).up(cell())
    source = ["--backup", c.backup()] if CONTROL else ["--plant", c.file(cell())]
    c.stop(*c.controllers)
    done = c.cli("init", "--data-dir", c.controllers[0]["data_dir"], *source, "--replace")
    c.start(*c.controllers)
    ready, warned = c.ready(seconds=15), "empty" in done.stdout + done.stderr
    return (
        not ready and not warned,
        (
            f"init exits with {done.returncode} and says '{(done.stdout + done.stderr).splitlines()[-1]}'; "
            f"the cluster is {'ready' if ready else 'not ready after 15 s'}"
        ),
    )


main(test)
