"""A source fails every frame for 15 s, is away for 15 s, and so on. Its chain gives no result for 100 s, but
HollowmereChainStopped (1 min) never fires: Prometheus times each set of labels apart, and `kind` keeps changing.
The scrapes are the cluster's own, and promtool plays them. In the control the source keeps failing."""
import json
import subprocess
import sys
import time
import urllib.request

import lib


SCRAPES = 20


def scene(bench):
    bench.up(lib.plant())
    bench.listen()
    good = bench.spawn(
        "source", sys.executable, "-c", "import hollowmere\nfor t in hollowmere.source('cam', 'c'): t.send(b'x')"
    )
    bench.apply(lib.chain(8))
    bench.heard(5)
    good.kill()
    cluster = json.loads((bench.dir / "cluster/cluster.json").read_text())
    request = urllib.request.Request(
        cluster["controllers"][0]["url"] + "/metrics", headers={"Authorization": "Bearer " + cluster["token"]}
    )
    series, began = {"up{": ["1"] * SCRAPES}, time.monotonic()
    for scrape in range(SCRAPES):
        if scrape == 0 or (scrape % 6 == 0 and not lib.CONTROL):
            source = bench.spawn(
                "source", sys.executable, "-c", "import hollowmere\nfor t in hollowmere.source('cam', 'c'): t.fail()"
            )
        if scrape % 6 == 3 and not lib.CONTROL:
            source.kill()
        time.sleep(max(0, began + 5 * (scrape + 1) - time.monotonic()))
        for line in (
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read().decode().splitlines()
        ):
            if line.startswith(("hollowmere_attention_for", "hollowmere_has_leader", "hollowmere_quarantined")):
                name, value = line.rsplit(" ", 1)
                series.setdefault(name[:-1] + "," if "{" in name else name + "{", ["stale"] * SCRAPES)[scrape] = value
    for name, values in series.items():
        print(name, "".join(value[0] for value in values).replace("s", "."))
    (bench.dir / "test.json").write_text(
        json.dumps(
            {
                "rule_files": [str(lib.ROOT / "packaging/prometheus/alerts.yml")],
                "evaluation_interval": "5s",
                "tests": [
                    {
                        "interval": "5s",
                        "input_series": [
                            {"series": name + 'job="hollowmere",instance="a"}', "values": " ".join(values)}
                            for name, values in series.items()
                        ],
                        "alert_rule_test": [
                            {"eval_time": f"{5 * scrape}s", "alertname": "HollowmereChainStopped", "exp_alerts": []}
                            for scrape in range(SCRAPES)
                        ],
                    }
                ],
            }
        )
    )
    done = subprocess.run(["promtool", "test", "rules", bench.dir / "test.json"], capture_output=True, text=True)
    assert done.returncode == 0 or "got:" in done.stdout + done.stderr, done.stderr
    return done.returncode == 0, f"in 100 s with no result, the alert {'fired' if done.returncode else 'never fired'}"


lib.main(scene)
