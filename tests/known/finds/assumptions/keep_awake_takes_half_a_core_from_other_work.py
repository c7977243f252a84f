"""The manual says that the agent's thread `keep-awake` yields to all other work. Linux shares a core between scheduling
groups first. So while frames are paced, it takes about half the core from a busy process of another login session.
The control's frames are one packet, and need no pacing."""
import json
import os
import subprocess
import sys
from pathlib import Path

import lib
import lib_net


WORK = "import time\nend = time.monotonic() + 5\nwhile time.monotonic() < end: pass\nprint(time.process_time() / 5)"


def scene(bench):
    assert Path("/proc/sys/kernel/sched_autogroup_enabled").read_text() == "1\n", "it needs sched_autogroup_enabled"
    size = 100 if lib.CONTROL else 300_000
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    bench.up(lib_net.plant(1, [(lib_net.edge(1), 1), (lib_net.device("cam"), 1), (lib_net.device("plc"), 1)], 1000), 3)
    bench.listen()
    bench.spawn(
        "source",
        sys.executable,
        "-c",
        f"import hollowmere\nfor turn in hollowmere.source('cam', 'c'): turn.send(bytes({size}))",
    )
    bench.apply(lib.chain(size))
    bench.heard(10)
    agents = json.loads((bench.dir / "cluster/cluster.json").read_text())["agents"]

    def spun_s():
        return (
            sum(
                int((task / "schedstat").read_text().split()[0])
                for agent in agents
                for task in Path(f"/proc/{agent['pid']}/task").iterdir()
                if (task / "comm").read_text() == "keep-awake\n"
            )
            / 1e9
        )

    before = spun_s()
    worked = float(subprocess.check_output([sys.executable, "-c", WORK], start_new_session=True))
    spun = (spun_s() - before) / 5
    return spun > 0.15, f"a busy process got {worked:.0%} of the core, and keep-awake {spun:.0%}"


lib.main(scene)
