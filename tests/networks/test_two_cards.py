"""N1691: a host with two cards routes a hosted device's packets along the links that its chain has booked."""
import json
import subprocess

from rings import BedTest, edge, harness, linux_burst, ring

CAMERA = "198.18.0.13"


def plant(second_switch):
    """The camera hangs on sw-2, and its host's first card on sw-1."""
    layout = ring(4, [(edge(1), 1), (edge(2), 1), ({"id": "cam", "kind": "device", "host": ["edge-1"]}, 2),
                      ({"id": "plc", "kind": "device"}, 1)])
    layout["links"].append({"id": "second", "a": f"sw-{second_switch}", "b": "edge-1", "b_port": "eth2", "mbps": 100,
                            "address": "198.18.0.21/24", "other_bytes": linux_burst(100)})
    return layout


class TwoCards(BedTest):
    def booked_address(self, bed, layout):
        put = {"at_ms": 0, "op": "put", "chain": {"id": "c", "attached": True, "source": "cam", "sink": "plc",
                                                  "deadline_us": 100_000, "bytes": 10_000, "stages": []}}
        subprocess.run([harness.BINARY, "schedule", bed.plant, self.write("puts.jsonl", json.dumps(put)), "--ledger",
                        self.folder / "ledger.json"], check=True, capture_output=True)
        [chain] = json.loads((self.folder / "ledger.json").read_text())["chains"]
        card = chain["grants"][0]["hops"][0]["links"][-1]
        return next(link["address"] for link in layout["links"] if link["id"] == card).split("/")[0]

    def require_booked_card(self, layout, pin):
        bed = self.build(layout, pin=pin)
        [route] = json.loads(bed.shell("edge-1", f"ip -json route get {CAMERA}"))
        self.assertEqual(route["prefsrc"], self.booked_address(bed, layout))

    def test_the_second_card_is_the_nearer(self):
        self.require_booked_card(plant(2), "macs")

    def test_the_second_card_is_the_nearer_on_a_routed_plant(self):
        self.require_booked_card(plant(2), "routes")

    def test_both_cards_are_as_near(self):
        self.require_booked_card(plant(1), "macs")

    def test_n1806_a_camera_with_two_cables_sends_by_the_nearer(self):
        layout = plant(1)
        layout["links"][-1].update(b="cam", mac="02:00:00:00:00:21")
        [route] = json.loads(self.build(layout).shell("cam", "ip -json route get 198.18.0.11"))
        self.assertEqual(route["dev"], "eth2")
