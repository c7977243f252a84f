"""Gaps that rest on an allowance, and not on a proof."""
import json

import harness
from known import demand, expected_failure

CAMERAS = 60
TRUNK_MBPS = 100
FULL_FRAME_US = 1542 * 8 / TRUNK_MBPS
ALLOWED_US = 4000


def cable(node, switch):
    return {"id": f"to-{node}", "a": node, "b": switch, "mbps": 1000}


# The protected chain's frames cross the trunk eastwards, so the news of its program's death crosses it westwards.
PLANT = {
    "cycle_us": 10_000, "slot_us": 125, "hyperperiod_us": 100_000,
    "nodes": [*({"id": end, "kind": "switch", "passive": True, "buffer_bytes": 4_000_000} for end in ("west", "east")),
              *({"id": name, "kind": "edge", "lanes": 1} for name in ("edge-1", "edge-2")),
              *({"id": name, "kind": "device"} for name in ("cam", "plc", "recorder")),
              *({"id": f"cam-{n}", "kind": "device"} for n in range(CAMERAS))],
    "links": [{"id": "trunk", "a": "west", "b": "east", "mbps": TRUNK_MBPS},
              *(cable(name, "west") for name in ("cam", "recorder")),
              *(cable(name, "east") for name in ("edge-1", "edge-2", "plc")),
              *(cable(f"cam-{n}", "east") for n in range(CAMERAS))]}
PROTECTED = {"id": "protected", "source": "cam", "sink": "plc", "deadline_us": 30_000, "bytes": 1000, "attached": True,
             "protection": "edge", "stages": [{"wcet_us": 500, "out_bytes": 64, "program": "check"}]}
OTHERS = [{"id": f"other-{n}", "source": f"cam-{n}", "sink": "recorder", "period_us": 100_000, "deadline_us": 200_000,
           "bytes": 6000, "stages": []} for n in range(CAMERAS)]


class PassiveQueues(harness.TestCase):
    def schedule(self, specs):
        ledger = self.folder / f"ledger-{len(specs)}.json"
        harness.run("schedule", self.write("plant.json", PLANT), self.write("chains.json", specs), "--ledger", ledger)
        return {chain["id"]: chain for chain in json.loads(ledger.read_text())["chains"]}

    @expected_failure("N714")
    def test_a_gap_allows_for_the_reserved_frames_that_can_get_ahead_of_its_news(self):
        alone, beside = self.schedule([PROTECTED]), self.schedule([PROTECTED, *OTHERS])
        allowed_us = ALLOWED_US + beside.pop("protected")["gap_us"] - alone["protected"]["gap_us"]
        # Each sender whose run holds a slot may send a full frame in it, and all of those go before the news.
        runs = [chain["grants"][0]["hops"][0]["runs"][0] for chain in beside.values()]
        at_once = max(sum((slot - first) % 800 < count for first, count, _ in runs) for slot in range(800))
        demand(at_once * FULL_FRAME_US <= allowed_us, f"it can wait {at_once * FULL_FRAME_US:.0f} us of {allowed_us}")
