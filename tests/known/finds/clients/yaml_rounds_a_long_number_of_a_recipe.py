"""A recipe in a YAML chain file has a 64-bit mask above 2^63. It is admitted without a word as a rounded float, which
is another mask. With --control the same text is read as JSON, and the number is kept."""
import json

from lib import CONTROL, Cluster, cell, line, main


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        mask, path = 0xF0F0F0F0F0F0F0F1, c.tmp + ("/weld.json" if CONTROL else "/weld.yaml")
        with open(path, "w") as out:
            json.dump(line("weld", None, params={"nozzles": mask}), out)
        done = c.cli("apply", "-f", path)
        if done.returncode == 2:
            return False, "it is refused: " + done.stderr
        kept = c.get("weld")["spec"]["params"]["nozzles"]
        return kept != mask, f"apply exits with {done.returncode}; the file has {mask}, and the chain has {kept!r}"


main(test)
