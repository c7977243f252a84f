# N971: a state was lost when its sink's machine lost power

Mended by [witnesses](../state-witnesses.md). Known from [the design](../state.md).

**Symptom.** After the machine of a sink's agent had booted again without an orderly stop, the chain's stages began with empty states. But a state should be lost only in a double failure.

**Cause.** That agent was the state's only keeper. Its file outlasts the process, and is neither synced nor believed after a boot, since an older state would repeat what the sink has heard.

**Fix.** Each node that runs the stage remembers its last states, and the ledger lists those nodes. A keeper that has none asks them. A stage with state now runs on its sink's host only if its spec names no other node, which leaves [N1331](n1331-both-copies-on-one-machine.md).

**Tests.** `PowerLoss.*` in `tests/simulation/state_test.cpp`, the simulation's `--states`, and `test_a_spare_machine_goes_on_with_the_state_and_so_does_the_first_when_it_comes_back`.
