"""A plant whose nodes have a `stall` is put with a key. The same request with its jitter profiles in another order gets
key_reused. And a different plant, whose nodes name the other profile as their stall, is answered with 200 as a repeat,
and is not made. With --control the nodes name those profiles as their `jitter`."""
from lib import CONTROL, Cluster, cell, main, need


def test():
    def with_profile(name, order):
        the_plant = cell(1)
        the_plant["jitter"] = {**{key: {"table": [[us, 0]]} for key, us in order}, **the_plant["jitter"]}
        next(n for n in the_plant["nodes"] if n["kind"] == "edge")["jitter" if CONTROL else "stall"] = name
        return the_plant

    order = [("calm", 500), ("busy", 5000)]
    with Cluster(cell(1), "--agents", "1") as c:

        def put(*words):
            return c.call("PUT", "/v1/plant", with_profile(*words), key="k")

        need(put("calm", order)[0] == 200, "the plant is refused")
        same, other = put("calm", order[::-1]), put("busy", order[::-1])

        def word(answer):
            return f"{answer[0]} {answer[1].get('reason', 'repeated')}"

        return (
            same[0] != 200 or other[0] == 200,
            f"the same plant in another order of fields gets {word(same)}; a different plant gets {word(other)}",
        )


main(test)
