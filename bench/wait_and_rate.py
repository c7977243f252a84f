#!/usr/bin/env python3
"""The two figures by which a speed trick is judged: the steelworks' wait at its own 8 changes a second, and the
saturated rate. Prints one line of JSON. Run it alternately on builds with and without the trick.

    bench/wait_and_rate.py build/bin/hollowmere
"""
import argparse
import json
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Any


def run(binary: str, *arguments: Any) -> Any:
    done = subprocess.run([binary, *map(str, arguments), "-o", "json"], stdout=subprocess.PIPE, check=True)
    return json.loads(done.stdout)


def controllers_cpu_s(cluster: Path) -> float:
    controllers = json.loads((cluster / "cluster.json").read_text())["controllers"]
    stats = [Path(f"/proc/{one['pid']}/stat").read_text().rsplit(")", 1)[1].split() for one in controllers]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def wait(binary: str, seconds: int) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as name:
        folder, cluster = Path(name), Path(name) / "cluster"
        run(binary, "generate", folder, "--seconds", seconds)
        run(binary, "up", folder / "plant.json", "--dir", cluster)
        try:
            waits = run(binary, "replay", folder / "scenario.jsonl", "--dir", cluster)["waits_ms"]
            cpu_s = controllers_cpu_s(cluster)
        finally:
            run(binary, "down", "--dir", cluster)
    return {"decided_p50_ms": waits["decided"]["p50"], "decided_p99_ms": waits["decided"]["p99"],
            "running_p50_ms": waits["running"]["p50"], "controllers_cpu_s": cpu_s}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--seconds", type=int, default=20, help="of the steelworks' changeover")
    options = parser.parse_args()
    rate = run(options.binary, "bench", "--part", "rate")["figures"]["decisions_per_second"]
    print(json.dumps({**wait(options.binary, options.seconds), "per_second": rate}))


if __name__ == "__main__":
    main()
