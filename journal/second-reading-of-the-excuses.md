# A second reading of the closed bugs and the changed checks

This covers 57dca15e to 49728ada. The reader was a model that wrote none of that work. It read the tests' differences and the journal, but not the product's code, and built and ran nothing.
So "mended" means that a change is recorded and a test now demands the right outcome. No check below was changed for this page.

## Bugs that had left the list

| Bug | Verdict |
|---|---|
| N99, N360, N369 | Mended. |
| N554, K37 | Their scenes are mended. Seeds still show the same effects, as N622 and N623, which now have rows of their own. |
| N530 | Mended. The lower priority now waits for three periods of the higher one, which can be more than 2 s. |
| K28 | Mended: such a chain says `admitted` and names the agent. The simulation's excuse is gone. |
| K24 | Mended. Its test has simulated frames only. |
| K1 | Mended in single runs of a benchmark with 60 agents. The run on a hundred machines was not repeated. |
| K30 | Mended for jumps of over 0.1 s. |
| N64 | Mended for agents that dial again. The rest is rightly a limit, since nothing tells which wall clock is right. |
| K26 | Not mended, and rightly a limit: promise 6 needs a majority that works. |
| K2 | **Listed again.** The old code passed the attempt to repeat it, so nothing shows that the new code helps. |
| K27 | **Listed again** for the management network, which a burst of accepted requests [can still fill](bursts-and-elections.md). Its new test has no bound on time. Witnesses that stand still are a true limit. |
| K31 | **Listed again** for jumps of under 0.1 s. That bound was chosen, and other controllers' clocks could show such a jump. |
| K40 | **Listed again.** Only the argument is new. The reserve is to go by priority when several parts fail, and for 45 ms it does not. |
| N75, N292 | **Listed again.** The default is now safe, but the hand-over loses what it did, and a design that would not is known. The tests that demanded 0 and under 100 lost frames now allow 2, and all of 2 s. |

## Checks that are weaker than the promises justify

The worst come first. `note_overload`, `cover_of`, `goes_back` and `inherits_gap` have been [made stricter since](lost-and-miscounted-cycles.md#the-checks).

| Check | What it lets pass | What would be right |
|---|---|---|
| Hosted devices in `Accounting` | One turn or result for each period, and the order of specs, are now judged for each agent alone. Two hosts may both have the same instance. | Promise 8 is about the device. Judge it across its hosts. |
| Hosted devices in `break_network` | A dead hosted device or cable is recorded as a bad link, which lifts the two seconds. That is N711, and no count shows it. | Count it as an excuse, and demand `failing` by promise 10. |
| Hosted devices in `is_in`, `last_in_touch` and `SpecTerms` | A fault of any possible host excuses a chain, even of one that it never used. | Use the host that its grants name. |
| `note_overload` | A backlog of 50 ms counts as an injected stall, even if the product caused it. If it outlasts the healing by 2 s, the load is switched off so that the run can settle. | It is counted, and listed as N620. But such a run should fail. |
| `cover_of` | No `gap_us` is demanded of a spec that is due at once and has not run, while any fallback loads. It asks neither for an interruption nor whether that fallback covers the failed part. | Promise 7 holds during loading, unless the status names the part as `exposed`. |
| `goes_back` | Any `admitted` chain with an open abort counts as running again, for as long as that abort lasts. | Demand a source that is out of touch. |
| `inherits_gap` | One failed program on any grant of a spec that has not run makes the next put an interruption. A graph's other sinks may have been getting results. | Excuse only the sinks that heard nothing but failures. |
| `RepairRules::on_revision` | A revocation is no longer held against free room if the leading version was over. No reason is given. | Say why, or check the version that is revoked. |

`may_be_out_of_phase` and `allow_for_order` are wider too, for the listed bugs K11 and K44. The exception for `unheard` in `RepairRules::watch` is N57.

## Checks that are justified

| Check | Why |
|---|---|
| `awaits_the_turn` | A camera has one turn in a period. It only prolongs an outage whose old grant does not deliver. Its new branch has no bound, so it relies on the check of the two seconds. |
| `cannot_be_tried` | Nothing untried may be committed. But it does not check that the change needs attention, as the promise has it. |
| `ran_then` | A version cannot have had frames on a failed path before it had frames. |
| `has_timed_change_due` | An aborted change overtakes nothing. This is stricter than before. |
| `may_have_failed` | It still takes three bad answers of a source that the request changed. |
| A retire's two revisions as one | They must be consecutive, of one chain and with one stamp, and end a changeover's retire. |
| `PlantClock`'s 3,010 ms in place of 1,250 | It is the price of N64's fix, and applies only to a lone vote without wall clocks. |
| Deleted tests | Those that demanded a refusal of passive plants went with that refusal. The carrier's segments are now called packets. |

The other changed assertions are as strict as before, or stricter. The new `require_ports_hold` uses the product's own `Queues`, so only the history checker tests that bound independently.

## New on the list

- **N714.** `gap_us` allows [4 ms](ways.md) for a keep-alive's queues on a way. Keep-alives wait behind reserved frames, and nothing bounds that. It has not been seen.
- **N715.** A change of the plant [held decisions up](many-agents.md#tables) for 335 and 542 ms with 4,000 agents.

Freed room across passive switches has three scripts in `pacing_test`, and no random seed has tried it.
