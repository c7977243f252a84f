"""E5, E7: tokens are read again within a second of a change, and the old one then changes nothing.
The admin's `token` is replaced by a good file while `read-token` beside it has become readable by all.
The old admin token must stop working. --control: `read-token` keeps its mode."""
import os
import secrets
import time

from lib import CONTROL, Cluster, cell, line, main
from libguards import call_as, option_of


def test():
    with Cluster(cell(), "--tls") as cluster:
        fresh = secrets.token_hex(24)
        for controller in cluster.controllers:
            folder = option_of(controller, "--credentials")
            os.chmod(folder + "/read-token", 0o600 if CONTROL else 0o644)
            with open(folder + "/token", "w") as out:
                out.write(fresh + "\n")
        time.sleep(5)
        old, new = (
            call_as(cluster, token, "PUT", "/v1/chains/weld", line("weld", None))[0]
            for token in (cluster.info["token"], fresh)
        )
        attention = call_as(cluster, fresh if new == 200 else cluster.info["token"], "GET", "/v1/cluster")[1].get(
            "attention"
        )
        return (
            old == 200,
            f"5 s later a put gets {old} with the old token and {new} with the new; attention: {attention}",
        )


main(test)
