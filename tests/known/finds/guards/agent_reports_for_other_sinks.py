"""E3: an agent's certificate speaks only for its nodes. With the certificate of the idle edge-2, a stand-in reports
misses and old pictures for a chain that never touches edge-2. Neither `misses` nor `status` may show them. --control:
it reports nothing."""
import threading
import time

from lib import CONTROL, Cluster, cell, line, main, need, within
from libguards import ASK_MISSES, MISSES, SUBSCRIBE, StandIn, TABLE, TIMINGS, fields_of, message, signed, varint


def test():
    with Cluster(cell(), "--tls") as cluster:
        cluster.models(["v1"], ["edge-1"])
        cluster.ends("weld")
        cluster.run(line("weld", on=["edge-1"]))
        index = {node["id"]: n for n, node in enumerate(cluster.plant["nodes"])}
        plc, edge = index["plc-1"], index["edge-1"]
        cluster.agent("edge-2").kill()
        time.sleep(1)
        agent = StandIn(cluster, "edge-2")
        agent.send(SUBSCRIBE, message((1, 1)))
        need(within(5, lambda: any(kind == TABLE for kind, _ in agent.read())), "the stand-in got no table")
        missed = message((2, plc), (4, signed(100000)), (6, signed(100000)), (7, signed(7777)), (8, 6))
        drop = message(
            (2, signed(100000)),
            (3, signed(10**10)),
            (4, 6),
            (5, 7),
            (6, bytes([edge, edge])),
            (8, 0),
            (9, b"v1"),
            (10, edge),
            (13, 1),
        )
        ages = message(
            (1, b"weld"),
            (2, plc),
            (3, signed(200000)),
            (5, signed(50)),
            (4, message((1, varint(0) + varint(signed(50))), (3, signed(1)))),
        )
        end = time.monotonic() + 5

        def serve():
            while time.monotonic() < end:
                agent.send(TIMINGS, b"" if CONTROL else message((3, ages)))
                for kind, body in agent.read():
                    if kind == ASK_MISSES:
                        agent.send(
                            MISSES, message((1, fields_of(body)[1][0]), *([] if CONTROL else [(2, missed), (3, drop)]))
                        )

        threading.Thread(target=serve, daemon=True).start()
        time.sleep(2)
        false = [
            (m["cycles"], m["sink"], m.get("hop"), m["message"])
            for m in cluster.call("GET", "/v1/chains/weld/misses")[1]["misses"]
            if m["cycles"] > 5000
        ]
        attention = cluster.attention()
        return bool(false) or "too_old" in attention, f"false misses: {false}; attention: {attention}"


main(test)
