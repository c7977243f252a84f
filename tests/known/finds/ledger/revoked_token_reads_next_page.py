"""A named token reads the first page of a list. Its controller is cut off, and the token is revoked at the leader. That
controller gives it 503 for a new list, but still serves it the further pages (U6).
With --control no controller is cut off."""
import time

from lib import CONTROL, Cluster, need, run, small_plant, spec


def main():
    with Cluster(small_plant()) as c:
        [c.run(spec(f"c{n}")) for n in range(3)]
        leader = c.leader()
        away = (leader + 1) % 3
        name, secret = c.new_token(leader)

        def ask(query):
            return c.call(away, "GET", "/v1/chains?" + query, headers={"Authorization": "Bearer " + secret})

        page = need(ask("limit=1")[1].get("next"), "no first page")
        if not CONTROL:
            c.controllers[away].tell("cut peers")
        need(c.call(leader, "DELETE", "/v1/tokens/" + name)[0] == 200, "it is not revoked")
        time.sleep(1)
        anew, (status, body) = ask("limit=1")[0], ask(f"limit=100&page={page}")
        return (
            status == 200,
            (
                f"after its revocation a new list got {anew}, and the next page {status} with"
                f" {len(body.get('chains', []))} chains"
            ),
        )


run(main)
