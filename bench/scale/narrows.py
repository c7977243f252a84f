"""Leads all packets to and from the controllers' cluster ports through narrows.cpp, in this network namespace."""
from __future__ import annotations

import subprocess
from pathlib import Path

from rig import Json, harness
from swarm import spawn


class Narrows:
    def __init__(self, folder: Path, ports: range, setting: str, cores: str):
        """`setting` is PACKETS_A_SECOND:LINE_MS:LOSS_PERCENT."""
        self.log = folder / "narrows.log"
        span = f"{ports[0]}-{ports[-1]}"
        commands = f"""tuntap add narrows mode tun
            link set narrows txqueuelen 20000 up
            route add default dev narrows src 127.0.0.1 table 100
            rule add pref 10 iif narrows lookup local
            rule add pref 20 dport {span} lookup 100
            rule add pref 21 sport {span} lookup 100
            rule add pref 30 lookup local
            rule del pref 0"""
        for name in ("route_localnet", "accept_local"):
            Path("/proc/sys/net/ipv4/conf/all", name).write_text("1")
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
        self.process = spawn(self.log, cores, Path(harness.BINARY).with_name("narrows"), "narrows", ports[0],
                             len(ports), *setting.split(":"))

    def last(self, seconds: int) -> Json:
        """For each controller, over so many seconds."""
        columns = list(zip(*(map(int, line.split()) for line in self.log.read_text().splitlines()[-seconds:])))
        means = {name: [sum(column) // len(column) for column in columns[place::4]]
                 for place, name in enumerate(("offered_a_second", "dropped_a_second", "bytes_a_second"))}
        return means | {"longest_wait_ms": [max(column) for column in columns[3::4]]}
