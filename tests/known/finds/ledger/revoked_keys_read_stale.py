"""A key is revoked while one controller is cut off, and the answer is 200. That controller then answers
GET /v1/certificates with 200 and no revoked key, also after a restart while it is in quarantine (L4, L6).
With --control no controller is cut off."""
import time

from lib import CONTROL, Cluster, need, run, small_plant, within


def main():
    with Cluster(small_plant()) as c:
        leader = c.leader()
        away = (leader + 1) % 3
        if not CONTROL:
            c.controllers[away].tell("cut peers")
        status, body = c.call(leader, "POST", "/v1/certificates/revoked", {"name": "edge-1", "key_sha256": "ab" * 32})
        need(status == 200 and len(c.get("/v1/certificates", leader)["revoked"]) == 1, body)
        time.sleep(1)
        answers = [c.call(away, "GET", "/v1/certificates")]
        if not CONTROL:
            [one.tell(f"cut peer {away}") for one in c.controllers]
            c.controllers[away].start()
            need(within(10, lambda: c.call(away, "GET", "/healthz")[0] == 200), "it does not start")
            answers.append(c.call(away, "GET", "/v1/certificates"))
        seen = [(status, len(body.get("revoked", []))) for status, body in answers]
        return (
            200,
            0,
        ) in seen, f"after a confirmed revocation, (status, revoked keys) at controller {away} were {seen}"


run(main)
