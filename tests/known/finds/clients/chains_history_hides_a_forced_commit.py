"""An operator commits an atomic changeover of two chains on a stopped line, with a message, so that untried models are
kept. `history CHAIN` has no line of that change's states, so neither the commit nor its message. With --control the
change has one chain."""
from lib import CONTROL, Cluster, cell, line, main, need


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        names = ["a"] if CONTROL else ["a", "b"]
        c.models(["v1", "v2"], ["edge-1"])
        for name in names:
            c.ends(name, skip=1)
            c.run(line(name))
        c.cli("apply", "-f", c.file([line(name, "v2") for name in names]), "--atomic", "--timeout", "2s")
        need(c.cli("commit", str(c.get("a")["change_id"]), "-m", "no time to try it").returncode == 0, "no commit")
        events = [text.split()[3] for text in c.cli("history", "a").stdout.splitlines()[1:]]
        return "committed" not in events, f"`history a` has the events {events}"


main(test)
