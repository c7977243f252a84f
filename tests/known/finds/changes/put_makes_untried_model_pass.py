"""On a stopped line, `apply --prune` adds a successor with a broken model, and keeps the old chain since no frame has
tried it. The same apply with another `release_us` commits the successor, clears its `untested`, retires the old chain
and exits with 0, though no frame has come. With --control the second apply has the same file as the first."""
from lib import CONTROL, Cluster, brief, cell, line, main, need


def test():
    with Cluster(cell(edges=1)) as c:
        models = c.models(["v1", "bad"], ["edge-1"])
        camera, _ = c.ends("old")
        c.ends("new", skip=1)
        c.run(line("old", "v1", labels={"line": "4"}))
        camera.mood(skip=1)

        def apply(phase):
            return c.cli(
                "apply",
                "-f",
                c.file(line("new", "bad", labels={"line": "4"}, release_us=phase)),
                "--prune",
                "-l",
                "line=4",
                "--timeout",
                "5s",
            ).returncode

        apply(0)
        need("bad" in c.get("new").get("untested", []) and c.get("old")["state"] == "running", brief(c.get("new")))
        code = apply(0 if CONTROL else 30000)
        need(not models["edge-1", "bad"].records(), "the model has had a frame")
        old, new = c.get("old"), c.get("new")
        return (
            old["state"] == "retired" or "bad" not in new.get("untested", []),
            f"the model has had no frame; the second apply exited with {code}; {brief(old)}; {brief(new)}",
        )


main(test)
