"""With 2 GB of memory, `validate` ends in std::bad_alloc and exit code 5 on two files that are past stated limits: JSON
lines with 9 million changes (2.1 million are called valid), and a sheet of 1.7 MB whose descriptions pass 1,024 bytes
by a long heading. With --control there are 100,000 changes, and the heading has 2,000 bytes."""
from lib import CONTROL, main
from lib_offline import offline

PLANT = "{cycle_us: 10000, slot_us: 125, nodes: nodes.csv, links: []}"


def test():
    def changes(count):
        files = {
            "plant.yaml": PLANT,
            "nodes.csv": "id,kind\nsw-1,switch\n",
            "chains.jsonl": '{"op":"retire","id":"a"}\n' * count,
        }
        return offline(files, "validate", "plant.yaml", "-f", "chains.jsonl", memory=2 << 30)

    sheet = f"id,kind,Note {'x' * (2000 if CONTROL else 100000)}\n" + "".join(f"d{i},device,y\n" for i in range(100000))
    runs = {
        "the sheet": offline({"plant.yaml": PLANT, "nodes.csv": sheet}, "validate", "plant.yaml", memory=2 << 30),
        "the lines": changes(100_000 if CONTROL else 9_000_000),
    }
    wanted = {"the sheet": 2, "the lines": 0 if CONTROL else 2}
    return any(done.returncode != wanted[name] for name, done in runs.items()), "; ".join(
        f"{name}: exit {done.returncode} {done.stderr[:70]}" for name, done in runs.items()
    )


main(test)
