# N1701: a routed port that was set down had no routes

**Found by** an independent tester, which is a model.

**How it showed.** With `--pin routes`, the server behind it stayed `failed` until the script was run again.

**Cause.** Linux drops a route once all of its next hops have been set down, and the port's static neighbours with it.

**Fix.** Each route has a second next hop, on an interface `hmidle` that has no carrier and so is never used. Linux then keeps the route, and revives the first hop with its port.
A trunk needs no neighbour any more: without ARP a port sends to its own MAC address, which all switches share. A port to a host or a device finds it by ARP once its static entries have gone.

**Test.** `test_n1701_*` in `tests/networks/test_switch_setup.py` failed before the fix.

**Left.** The switch asks by ARP with its management address as the sender, which a Linux device with `rp_filter` and no route there ignores. A second tester found that, and `test_n1701_also_*` is expected to fail.
To ask with no address would mend it, but a PLC that checks for duplicate addresses as its link comes up can take that for a conflict.

**Cost.** A routed switch needs a kernel with multipath routes and `veth`, as the usual distributions have.

**Tried in vain.** Each way puts the routes on an interface above the port.

| That interface | What went wrong |
|---|---|
| A bridge with one port | All switches share one MAC address, and a bridge drops what it is asked to send to its own. |
| A macvlan in passthru mode | It kept the routes. But it takes every frame, so the port's own addresses would get no ARP answers (by reading). |
| A plain macvlan | It kept the routes and the port's addresses. But its MTU follows the port's only downwards, so a mended MTU stayed small, and `test_mended_port` failed. |
