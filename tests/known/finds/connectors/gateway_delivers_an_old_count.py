"""A sink reaches its PLC through a TCP gateway, whose cable goes out for 1 s just after it has acknowledged a count.
The other host takes over. The gateway then delivers the old count, which moves the counter back while the successor's
values and cause 0 stand. A PLC that acts on any change of the counter acts on that verdict a second time.
The control keeps the cable out for good."""
import socket
import subprocess
import threading
import time

import lib


def relay(near, far, on_data):
    try:
        while data := near.recv(65536):
            on_data(data)
            far.sendall(data)
    except OSError:
        pass


def scene(bench):
    bench.plc(SCAN_US="5000", REQUEST_US="4000")
    bench.up(lib.two_hosts(), agents=4)
    bench.numbered_source()
    listener, is_armed = socket.create_server(("127.0.0.4", 4841)), threading.Event()
    ports = bench.udp_ports_of("edge-1")

    def pull_cable(data):
        if is_armed.is_set() and b"\x01\x00\xa1\x02" in data and b"Counter" in data:  # a WriteRequest
            is_armed.clear()
            threading.Thread(target=bench.drop, args=(6 if lib.CONTROL else 1, "127.0.0.2", ports)).start()
            lib.wait(lambda: subprocess.check_output(["nft", "list tables"]), "the cut")

    bench.opcua_sink("127.0.0.4", "edge-1", port=4841)
    near, far = listener.accept()[0], socket.create_connection(("127.0.0.2", 4840))
    for ends in (near, far, pull_cable), (far, near, len):
        threading.Thread(target=relay, args=ends, daemon=True).start()
    time.sleep(1)
    bench.apply(lib.chain(4, 300_000))
    bench.await_good(5)
    bench.opcua_sink("127.0.0.3", "edge-2")
    bench.await_good(25)
    is_armed.set()
    time.sleep(4)
    assert len({r["session"] for r in bench.counts()}) == 2, "the other host has not taken over"
    acted = [(r["counter"], r["frame"]) for r in bench.counts("scan") if r["cause"] == 0]
    twice = [acted[n - 2:n + 3] for n in range(2, len(acted)) if acted[n][1] == acted[n - 1][1]]
    if twice:
        return True, f"the PLC acted twice on one good verdict; it saw these (count, frame) with cause 0: {twice[0]}"
    return False, f"the PLC acted once on each of {len(acted)} verdicts"


lib.main(scene)
