# N2240: the device watch had two layouts in the agents' tests

**How it showed.** `Knocks.*` crashed in `~DeviceWatch` after a change that did not touch it. The product was not affected.

**Cause.** The tests' rig has its own `agent::Way`. Once tests were compiled in groups, `device_watch.h` came after that rig, and its member `Way way` took the rig's type there.

**Fix.** The header names `hollowmere::Way` in full.

**Test.** `Knocks.*`.

**Left.** Any header of `src/` that a group includes after a test's header can be misread so. `report_relay.h` would be, but no test includes it.
