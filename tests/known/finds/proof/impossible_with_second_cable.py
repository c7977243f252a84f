"""A hosted camera's server has a cable of 100 Mbit/s beside its cable of 1,000. Only the one that the plant lists first
is tried for the camera's stretch, so a chain of 200 Mbit/s is `impossible`. The same cluster admits it if the put
brings its own grant. With --control the two cables are listed in the other order."""
import lib


def test():
    def plant(slow_first):
        made = lib.passive(["cam-1~sw-1", "plc-1~sw-1", "edge-1~sw-1"], {"cam-1": ["edge-1"]})
        made["links"].insert(0 if slow_first else 3, {"id": "spare", "a": "edge-1", "b": "sw-1", "mbps": 100})
        return made

    spec = lib.line("inspect", None, wcet_us=2000, bytes=500000, deadline_us=60000)
    return lib.refused_though_it_fits(plant(not lib.CONTROL), spec, lib.schedule(plant(False), spec)[1])


lib.main(test)
