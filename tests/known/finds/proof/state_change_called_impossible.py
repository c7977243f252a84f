"""A running chain with state is put again with a smaller state_bytes. That rightly needs --interrupt, but the refusal's
reason is `impossible`, which means that the spec would not fit the empty plant. With --control the new state_bytes is
larger."""
import lib


def test():
    plant, spec = lib.cell(edges=1, lanes=2, jitter=5000), lib.line("track")
    spec["stages"][0]["state_bytes"] = 1024
    with lib.Cluster(plant, "--agents", "1") as c:
        c.models(["v1"], ["edge-1"])
        c.ends("track")
        c.run(spec)
        spec["stages"][0]["state_bytes"] = 2048 if lib.CONTROL else 512
        code, answer = c.put(spec)
    lib.need(lib.schedule(plant, spec)[0]["admitted"], "it does not fit the empty plant")
    return (
        answer.get("reason") == "impossible",
        f"it fits the empty plant, and the put got {code}, {answer.get('reason')}: {answer.get('message')}",
    )


lib.main(test)
