"""A28, A26, P9: a stalled client holds up no other, and a revoked token gets nothing.
Clients with a read token send the head of a read that announces a small body, and stall. The token is then revoked.
The admin's cordon, backup, cancel and the metrics must still be served. --control: the clients send their bodies."""
import collections
import resource
import socket
import time
import urllib.parse

from lib import CONTROL, Cluster, cell, iso, line, main, need
from libguards import new_token


def test():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(cell(), "--agents", "1") as cluster:
        cluster.run(line("weld", None))
        code, timed = cluster.call(
            "POST", "/v1/changeovers", {"at": iso(time.time() + 600), "changes": [{"op": "retire", "id": "weld"}]}
        )
        need(code == 200, timed)
        token, held = new_token(cluster, "viewer", "read"), []
        for entry in cluster.info["controllers"]:
            url = urllib.parse.urlsplit(entry["url"])
            for path in ["/v1/history"] * 16 + ["/v1/changes"] * 500:
                held.append(socket.create_connection((url.hostname, url.port)))
                head = f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: 2\r\n\r\n"
                held[-1].sendall(head.encode() + (b"{}" if CONTROL else b"{"))
        time.sleep(1)
        need(cluster.call("DELETE", "/v1/tokens/viewer")[0] == 200, "the token was not revoked")
        time.sleep(2)
        calls = {
            "cordon": ("POST", "/v1/maintenance", {"action": "cordon", "nodes": ["edge-2"]}),
            "backup": ("GET", "/v1/backup", None),
            "cancel": ("DELETE", f"/v1/changes/{timed['change_id']}", None),
            "metrics": ("GET", "/metrics", None),
            "status": ("GET", "/v1/cluster", None),
        }
        codes = collections.defaultdict(collections.Counter)
        for _ in range(8):
            for name, call in calls.items():
                for at in range(3):
                    codes[name][cluster.call(*call, at=at)[0]] += 1
            time.sleep(1)
        seen = {name: dict(count) for name, count in codes.items()}
        return (
            any(set(count) == {429} for count in codes.values()),
            f"the admin's answers at all controllers over 8 s: {seen}",
        )


main(test)
