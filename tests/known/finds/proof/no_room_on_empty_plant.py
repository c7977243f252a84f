"""One of two servers on a passive switch declares a long send window, whose bursts are too much for the PLC's port. On
the empty plant, chains are refused with `no_room`, though each is admitted if its `on` names the other server. With
--control both have the default window."""
import lib


def test():
    plant = lib.passive(["cam-1~sw-1", "plc-1~sw-1", "edge-1~sw-1", "edge-2~sw-1"], cycle=10000)
    lib.part(plant, "sw-1")["port_buffer_bytes"] = 10000
    lib.part(plant, "plc-1~sw-1")["mbps"] = 100
    lib.part(plant, "edge-1")["labels"] = ["l4"]
    lib.part(plant, "edge-2")["send_window_us"] = 250 if lib.CONTROL else 5000
    wrong = []
    for name in (f"chain-{n}" for n in range(20)):
        spec = lib.line(name, None, wcet_us=1000, bytes=128, deadline_us=40000)
        spec["stages"][0]["out_bytes"] = 24000
        refusals = lib.schedule(plant, spec)[0]["refusals"]
        spec["stages"][0]["on"] = ["edge-1"]
        lib.need(lib.schedule(plant, spec)[0]["admitted"], "it does not fit edge-1")
        wrong += [one for one in refusals if one["reason"] in ("no_room", "impossible")]
    return bool(wrong), f"{len(wrong)} of 20 chains that fit are refused on the empty plant: {wrong[:1]}"


lib.main(test)
