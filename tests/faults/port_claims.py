"""Keeps a cluster's ports from the clusters of other tests, also while its controllers are down."""
import json
import socket
import urllib.parse
from contextlib import suppress
from pathlib import Path

NAME_BYTES = 108


def claim_ports(directory):
    """`up` picks no port whose abstract name is taken. These stay taken until this process ends."""
    manifest = json.loads(Path(directory, "cluster.json").read_text(encoding="utf-8"))
    urls = [controller["url"] for controller in manifest["controllers"]]
    for url in urls + [f"//{member}" for member in manifest["members"].split(",")]:
        with socket.socket(socket.AF_UNIX) as claim, suppress(OSError):  # taken at an earlier `up`
            claim.bind(f"\0hollowmere-port-{urllib.parse.urlsplit(url).port}".ljust(NAME_BYTES, "\0"))
            claim.detach()
