"""75,000 chains have been retired, and one changeover puts them again in another order. Its controller's log thread
unpacks each retired status several times in one step, so that controller answers nobody for over a second, and loses
the lead (P9). With --control the chains have new ids."""
import json
import random
import threading
import time

from lib import CONTROL, Cluster, need, run, small_plant, spec


CHAINS, CAMS = 75000, 400


def put(n, prefix="c"):
    return {
        "op": "put",
        "chain": spec(
            f"{prefix}{n}", source=f"cam-{n % CAMS + 1}", sink=f"cam-{(n + 1) % CAMS + 1}", bytes=100, stages=[]
        ),
    }


def main():
    with Cluster(small_plant(edges=1, cams=CAMS), traffic=0) as c:

        def post(at, changes):
            link = c.connect(at, 60)
            link.request("POST", "/v1/changeovers", changes, {"Authorization": "Bearer " + c.token})
            answer = link.getresponse()
            need(answer.status == 200, answer.read())

        numbers = list(range(CHAINS))
        post(0, json.dumps({"changes": [put(n) for n in numbers]}))
        post(0, json.dumps({"changes": [{"op": "retire", "id": f"c{n}"} for n in numbers]}))
        time.sleep(3)
        random.Random(1).shuffle(numbers)
        leader, longest = c.leader(), 0
        again = threading.Thread(
            target=post, args=(leader, json.dumps({"changes": [put(n, "d" if CONTROL else "c") for n in numbers]}))
        )
        again.start()
        while again.is_alive():
            began = time.monotonic()
            c.get("/v1/chains/none", leader)
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.02)
        return (
            longest > 1 or c.leader() != leader,
            f"the longest read took {longest:.2f} s; the leader was {leader}, and is {c.leader()}",
        )


run(main)
