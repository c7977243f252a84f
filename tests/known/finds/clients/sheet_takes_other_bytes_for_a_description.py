"""A sheet of links has a column "Other bytes (max)". It is kept as a description, with one remark, instead of being
refused. `schedule` then admits a chain that it refuses when the column is read. With --control the column is headed
other_bytes."""
from lib import CONTROL, main
from lib_offline import offline


def test():
    heading = "other_bytes" if CONTROL else "Other bytes (max)"
    done = offline(
        {
            "plant.yaml": "{cycle_us: 10000, slot_us: 125, nodes: nodes.csv, links: links.csv}",
            "nodes.csv": "id,kind,passive,buffer_bytes\nsw-1,switch,yes,2000000\ncam-1,device\nplc-1,device\n",
            "links.csv": f"id,a,b,mbps,{heading}\nl1,cam-1,sw-1,100,25000\nl2,plc-1,sw-1,100,25000\n",
            "chain.yaml": "{id: gate, source: cam-1, sink: plc-1, bytes: 100, deadline_us: 3000}",
        },
        "schedule",
        "plant.yaml",
        "chain.yaml",
    )
    return (
        "Admitted 1 of" in done.stdout,
        f"schedule exits with {done.returncode}: {done.stderr[:150]} {done.stdout[:40]}",
    )


main(test)
