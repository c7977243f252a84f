"""A backup is restored while one of three controllers is dead. Both others had the token in force. The control starts
all three."""
import hashlib
import os

from lib import CONTROL, Cluster, cell, main, need, within


def test(root):
    c = Cluster(root).up(cell(), "--controllers", 3)
    secret = "hm_" + os.urandom(20).hex()
    need(
        c.call("PUT", "/v1/tokens/mes", {"role": "write", "sha256": hashlib.sha256(secret.encode()).hexdigest()})[0]
        == 200,
        "token",
    )

    def ask():
        return c.call("GET", "/v1/chains", headers={"Authorization": "Bearer " + secret})

    need(ask()[0] == 200, ask())
    path = c.backup()
    c.stop(*c.controllers)
    need(
        c.cli("init", "--data-dir", c.controllers[0]["data_dir"], "--backup", path, "--replace").returncode == 0, "init"
    )
    need(c.cli("recover", "--data-dir", c.controllers[0]["data_dir"], "--accept-data-loss").returncode == 0, "recover")
    c.start(*c.controllers[: 3 if CONTROL else 2])
    need(c.ready(0, 1), "not ready")
    works = within(8, lambda: ask()[0] == 200, 0.3)
    return not works, f"the token gets {ask()}"


main(test)
