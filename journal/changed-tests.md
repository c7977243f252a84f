# Tests that were changed for 0.3.0

A wrong test is replaced by one as strict, and the change gets a second reading. This is that reading, by a model that wrote none of the changes. It covers
the differences from release 0.2.0 in `check/` and in `tests/faults`, `e2e`, `health`, `repair`, `delivery` and `agent`. It is from the text alone: no test
was run against a broken build. `tests/simulation` was not read, and [mixed-simulation](mixed-simulation.md) lists its new excuses.

## Looser than before

| Test | Change | Justified? | What is no longer held |
|---|---|---|---|
| `test_dead_regions`, a dead switch (since mended: it waits out the roll call, and has its old assertion) | It may be `unreachable` at first, and not only share its link's condition. | Yes: the cluster has just started, so the [roll call](roll-call.md) may be open. The put must still be refused, and the chain revoked. | The other answer is accepted whether or not a roll call is open. So only `judge_test` now holds that a dead switch is `suspect` with its links. Waiting out the roll call before the stop would bring the old assertion back. |
| `plant_clock_test`, a lone vote | It may take 3 s, where it was 1 s. The voters now repeat their heartbeats. | Yes: the others may be in line for a handshake, and going on without them set plant time back. The times that result are unchanged, and every other case keeps 1 s. | The product waits 2.7 s in that case, which is past the two seconds. It needs a restart of all controllers, and one agent alone that knows the time. The promises' limits now say so. |
| `test_changeovers`, advice | Two refusals are now asked for by a dry run. A real put is repeated until its advice comes. | Yes: a change [waits only 10 ms](overload.md#advice) for advice, and the changelog has the step. `apply` must still print it at once. | That one refused put has its advice. For `interrupt_helps` only the dry run is checked. |

## As strict, for a rule that has changed

| Test | Change | Why it is as strict |
|---|---|---|
| `judge_test`, a leader that has never heard a dead switch | `unreachable` after 50 ms, where it was `suspect`. | It still asserts one condition at the same instant, and `failed` by 950 ms. Neither condition takes a grant. Chains between that switch's own devices are displaced later, but within the two seconds. |
| `policy_test`, two chains whose only place is out of touch | They wait 1.5 s, and one of them 270 ms more, before the test looks for the revocation. | The outcomes are the same, each within 2 s of the failure's verdict. Alone they would pass a revocation that came too early. The three new `OnlyPlaceInDoubt` tests hold both ends of the wait: displaced 1.4 s into the silence, and revoked at 1.5 s. |
| `collector_test`, an unheard chain | It loses nothing while it is unheard, where its losses were presumed and taken back. | The old test demanded a count that falls. The new ones give exact counts, and hold that the losses appear once the sink turns out to have died. |
| `cycle_log_test` | A miss that was told as `lost` stays so, where it moved to `host_lag`. | The same reason. The sum of all cycles is now asserted too. |
| `test_timed`, after a full stop | The change is timed anew, where a warning was expected. | It asserts the new instant and the same time of day. `test_page_truth` still holds the warning, for a wall clock that was set. |
| The history checker's plants | A change of the plant begins no earlier than the answer to the one before. | One client makes them in turn, so that is a fact. With streams that lagged, the old dating held grants against a plant that was yet to come. The time in which either plant counts only gets shorter. |

## Stricter than before

| Test | Change | Remark |
|---|---|---|
| `test_faults`, the timed rules | They ran only in the long campaigns. Now CI applies each unless an agent waited too long for a core: 4 ms for the gap, 34 ms for healthy chains' grants, 240 ms for the other eight. Sanitized builds apply none. | The campaigns excuse no stall, as before. One stall anywhere drops a rule for the whole run, even if the product's own load caused it. The test passes with none applied, and only prints how many were. On a busy machine, expect the gap's rule to be dropped. |
| `tests/faults`, TLS | It is now the default, and wall clocks jump under it too. | No fault run in CI uses plain connections any more. `--no-tls` remains. |
| `check/`, a displaced healthy chain | The excuse was a stall of 30 ms anywhere in the last 2 s. Now it is 44 ms in the last 0.6 s, of an agent on the chain's path or of a core. | A core's stall still excuses every chain. |

The other changes follow new signatures, a moved token file and the page's "1 chain", or add tests.

## With healing

These are by the author of [that change](healing.md), and want a second reader.

| Test | Change | Why |
|---|---|---|
| `healthy_chains_keep_their_grants` | Once a fault is over or 10 s old, a running chain may be moved if a failure has hurt it under this spec, or if some chain has lacked something in the last 15 s. | Healing does that by design. The move may still lose no cycle, and displace nothing. |
| `Protected.OnAFullPlantTheFallbackBecomesTheGrantAndProtectionReturnsWithTheNode` | It expected both fallbacks on the node that came back. Now it expects the first chain there, and both fallbacks on the spare, as before the failure. | The second chain is protected one drain later. |

## With the merged checker

These are by the author of [that change](one-checker.md), which lists every rule. They still want a second reader.

| Test | Change | Why |
|---|---|---|
| `test_faults` | No timed rule is dropped for a whole run. A stall excuses single violations. It also has the rules of `check/`, and two more clients that only read. | Stricter. A false alarm needs 44 ms on the path, where 34 ms anywhere did. |
| `healthy_chains_keep_their_grants` | A chain with a seat, or a graph that lacks an end, may be moved. | The manual promises both moves. They may still lose no cycle. |
| `test_checker`, three tests of false alarms | They call their one rule, and not all. | Their scripts displace a healthy chain, which a new rule rightly reports. |
| `test_checker_timed` | Its times lie within the script, and an early switch is 0.1 s early, not an hour. | The limit is 80 ms now. |
| The dating of revisions | An answer dates all revisions up to its own, if no stream has told them yet. `test_an_acknowledged_put_that_is_lost` now breaks a second promise. | They had been made by then. A busy recorder reads its streams late. |
| `cordoned_nodes_get_no_grant` | A graph that loses or takes back an end may stay on a closed node that it has. | It could not be mended otherwise. |
| The two seconds, for a graph | It is running again once its status says that it does without what failed. | Its other sinks get results. Its dead branch may keep its slots. |
| `no_status_counts_on_a_failed_part` | While the only clear grant is still being installed, the fallback that carries the chain counts too. | The status describes what runs. |
| Healing's moves | Stricter: `history` must give healing as the reason. | As their second reader: on a full plant some chain always lacks something, so the excuse covered every move. |
| `test_stepped_clocks` | The shim also shifts absolute timeouts back. | It is `check/`'s shim. A real step moves timers and readings together. |

## With every frame by one rule

These are by the author of [that change](every-frame.md), and still want a second reader.

| Test | Change | Why |
|---|---|---|
| The simulation's frames | Stricter: a retire, a revocation or a timed retire excuses only turns that came after it. A cause stands only for its own cycle. A stepped agent's clock ends the check only for chains with an end there, and only from then. | Promise 8 has none of those exceptions. |
| The same, two cameras | Looser: past the named instant, one camera's frame may stand for the other's. | [It cannot be had](every-frame.md#what-cannot-be-had) if news is late. `TwoCameras` in `changes_test` allows nothing when it is in time. |
| The same, a dropped timed change | Looser: a source that has been out of touch since the drop may make the change, and its chain may lose cycles until it hears. | The same. `controller_test` holds that a cancel waits for its sources. |
| The same, one turn in a period | Two frames are of one period by the specs whose releases they can be, timed ones included. | It took a 20 ms spec that never took effect for any period, and a frame rate for the plain period of the same `period_us`. |
| The simulation's counts | The upper bound includes a trial that is cut short, and the frame rate's cycle in which a timed change falls. A late first result is allowed in such a trial as in any other. | Those cycles are counted now. |
| The simulation's two seconds | A chain may stay on a failing program that no other node has. | The manual says so. The oracle took a new place on that same node for a way out. |
| The simulation's lost cycles | Looser: attached chains may miss for 0.7 s after a follower's monotonic clock steps. | Its agents go by it until the leader answers. The promises do not name this fault. |
| The simulation's processes | One that comes free is not given a turn that it cannot finish. | `attachment::Workers` does that. |
| `PlantTime`, slewing | Replaced by a test of the controller's margin. | The slewing is gone. |
| `changes_test`, random changes | Five chains change and ballast fills the rest, where eight changed on lanes that were 80% full. | Stricter for room. Ballast's frames are checked only with real processes. |

## With the long campaigns

These are by the author of [that change](long-campaigns.md), and still want a second reader.

| Test | Change | Why |
|---|---|---|
| The simulation, a controller's clock | Stricter: a step ends the checks only if that controller may keep plant time. Cycles that were lost before it are still judged. | A follower's step must harm nothing. |
| The same, busy agents | Stricter: `gap_us` holds with 100 ms more, where it was not checked. | The gap is stated for the set detection time. |
| The same, a killed sink | Stricter: its counts may lack only the time that it was away, and half a second. | There was no lower bound. |
| The same, an agent that is cut off | Stricter: it excuses only grants that have yet to start. Looser: a chain may be revoked if its source's region is cut off from its neighbours and the controllers. | The manual says both. |
| The same, a timed change to an exposed path | Stricter: protection holds until the instant. | |
| The same, the two seconds | Looser: a repaired chain may be displaced again by a stall on its new path. | That is another alarm. |
| The same, the soonest revocation | Looser: 500 ms and not 750, once an agent's clock has stepped. | A witness takes that for a stall, and dates a silence up to 400 ms back. |
| The same, reading a sink | One that is out of touch during a trial is not read, as at any other change of duty. | What it took back later was set against newer misses. |
| The same, advice | It tries to make room in 3% of the runs. | It took 29% of the time, and no check reads it. |
| `Fallbacks`, the set-up | It waits one period more for a fallback's report, if need be. | That comes a deadline later now. |
| `AFallbackLeavesANodeThatIsDrained` | The old fallback drains before it goes. | It may have frames on it. |

## False switches

| Test | Change | Why |
|---|---|---|
| `FalseSwitch` in `protection_test` | A minute now lies between its ten stalls. The limits are the same. | [Stalls that recur](keep-alives-first.md#no-fallback-for-a-stall) no longer cause the false switches that it needs. |
| `NoGapIsLongerThanStated…` | Stricter: the cycles lost must equal the floor. | [Ticks no longer add to it](link-notices.md#the-two-cures). |
