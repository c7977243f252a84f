"""Reads a plain list of the faults that somebody did to a cluster's machines while recorder.py ran.

    since 1799159000
    # what was done   to whom         begun   in force from   until
    power-loss        0,1             16.1    16.4            20.0
    cut               rack-a,spare-1  37.0    37.1            42.0

Times are seconds on the recorder's clock, after the Unix time of the last `since` line. A fault takes hold at some
moment between its first two times, and each check takes whichever is harder on the cluster or certain to be true.
Numbers are controllers, and names are nodes or links. "-" is for a fault of no part.

Any word may name a fault, and it then means that its targets are down. These are the exceptions:

    cut                            the controllers of one line still reach each other
    partial-cut, slow-disk, lossy  the targets may work or not
    wall-clock, management-cut     with "-": see faults.py
"""
from pathlib import Path


def _fault(since, how, targets, *times):
    begun, start, end = (since + float(time) for time in times)
    if not begun <= start <= end:
        raise ValueError("the times must ascend")
    names = [name for name in targets.split(",") if name != "-"]
    return {"kind": "fault", "how": how.replace("-", " "), "begun": begun, "start": start, "end": end, "links": [],
            "controllers": [int(name) for name in names if name.isdigit()],
            "nodes": [name for name in names if not name.isdigit()]}


def load(path):
    """The faults, as entries of a record."""
    since, faults = 0, []
    for number, line in enumerate(Path(path).read_text(encoding="utf-8").splitlines(), 1):
        try:
            match line.partition("#")[0].split():
                case []:
                    pass
                case ["since", time]:
                    since = float(time)
                case [how, targets, begun, start, end]:
                    faults.append(_fault(since, how, targets, begun, start, end))
                case _:
                    raise ValueError("expected a fault, its targets and three times")
        except ValueError as cause:
            raise ValueError(f"{path}:{number}: {cause}") from None
    return faults
