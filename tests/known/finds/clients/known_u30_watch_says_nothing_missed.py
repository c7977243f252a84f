"""`watch ID` shows a chain as running. A restore then removes that chain. After the 410 the watch says "Resumed, with
nothing missed", and never that the chain is gone, so its last line stays `running`. With --control the chain is retired
instead."""
import time

from lib import CONTROL, Cluster, cell, line, main, need


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        need(c.cli("backup", c.tmp + "/backup").returncode == 0, "no backup")
        c.run(line("weld", None))
        watch = c.spawn("watch", "weld", "--list")
        time.sleep(1)
        c.cli("retire", "weld") if CONTROL else c.restore(c.tmp + "/backup")
        time.sleep(4)
        watch.terminate()
        lines = watch.communicate()[0].splitlines()
        last = [text for text in lines if "weld" in text][-1]
        return (
            "running" in last and c.get("weld").get("state") != "running",
            (
                f"weld is {c.get('weld').get('state', 'not there')}; its last line is [{last}], and the watch ends with"
                f" [{lines[-1]}]"
            ),
        )


main(test)
