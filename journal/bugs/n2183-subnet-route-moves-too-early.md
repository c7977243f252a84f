# N2183: adding a server misrouted running chains

**Found by** an independent tester, which is a model.

**How it showed.** With `--pin routes`, a server was added and the scripts were run again. Reserved packets circled on a trunk, it was judged `failed`, and a chain was revoked.

**Cause.** A subnet's route goes to the trunk with most hosts, so one more host can move it. The script moved it first, and set the single routes of the former trunk's hosts only at that trunk's port.

**Fix.** All single routes come first, and the subnets' last. So each address that was routed keeps its port throughout.

**Test.** `test_n2183_*` in `tests/networks/test_switch_setup.py` asks for every old address after each change of a route.
Its first form added servers one at a time, and passed without the fix: the single routes that earlier runs had left hid the gap.
