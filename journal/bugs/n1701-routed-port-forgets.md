# N1701, open: a routed port that was set down has no routes

**Found by** an independent tester, which is a model.

**How it showed.** With `--pin routes`, the server behind it stayed `failed` until the script was run again.

**Cause.** Linux drops the routes of an interface that is set down.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.

**Tried in vain.** Each way puts the routes on an interface above the port.

| That interface | What went wrong |
|---|---|
| A bridge with one port | All switches share one MAC address, and a bridge drops what it is asked to send to its own. |
| A macvlan in passthru mode | It kept the routes. But it takes every frame, so the port's own addresses would get no ARP answers (by reading). |
| A plain macvlan | It kept the routes and the port's addresses. But its MTU follows the port's only downwards, so a mended MTU stayed small, and `test_mended_port` failed. |

That is no better than the bug. A service that runs the script at each change of a link would do.
