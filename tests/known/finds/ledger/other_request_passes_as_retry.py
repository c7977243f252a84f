"""A changeover is sent again with its Idempotency-Key, but now with "successor": true. That is another request, yet it
gets 200 and not `key_reused`, and the chain is no successor (A11). The same goes for another `message`. With --control
the second request differs in `interrupt`."""
from lib import CONTROL, Cluster, need, run, small_plant, spec


def main():
    with Cluster(small_plant(), controllers=1) as c:

        def post(key, query="", **more):
            put = {"op": "put", "chain": spec(key, attached=True, stages=[]), **more}
            return c.call(0, "POST", "/v1/changeovers" + query, {"changes": [put]}, key)[0]

        need(post("a") == post("b", "?message=first") == post("c", successor=True) == 200, "a put is refused")
        need(c.get("/v1/chains/c").get("successor"), "the field has no effect")
        answers = (
            {"interrupt": post("a", interrupt=True)}
            if CONTROL
            else {"successor": post("a", successor=True), "message": post("b", "?message=second")}
        )
        return (
            200 in answers.values(),
            (
                f"a used key with another field got {answers}; the chain's `successor` is"
                f" {c.get('/v1/chains/a').get('successor')}"
            ),
        )


run(main)
