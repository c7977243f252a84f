"""N1697: frames flow once a port's MTU is mended, though the hosts' kernels remember the small one."""
import socket

import running_ring
from rings import BedTest, harness


class MendedPort(BedTest):
    def test_a_remembered_mtu_stops_no_frame(self):
        plant = running_ring.plant(40_000)
        plant["links"] = [link for link in plant["links"] if link["id"] != "r1"]  # so that no repair goes around
        bed = self.build(plant, pin="routes")
        bed.shell("sw-1", "ip link set dev r4 mtu 1300")
        tree = min(bed.ports["sw-1", "r4"]["trees"])
        near, far = (next(own["ip"] for own in bed.ports[node, f"to-{node}"]["addresses"] if own["tree"] == tree)
                     for node in ("cam-c", "edge-2"))
        with bed.inside("cam-c"), socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.bind((near, 0))
            sender.sendto(bytes(1400), (far, 9))
            harness.wait_for(lambda: "mtu 1300" in bed.shell("cam-c", f"ip route get {far} from {near}"),
                             "the kernel to learn the MTU")
        bed.shell("sw-1", "ip link set dev r4 mtu 1500")
        running_ring.RunningRing(bed, self.folder).up().run_chains(1_500_000).await_results("c")
