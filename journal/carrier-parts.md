# The carrier's parts

**The problem.** The carrier had 63 files and 8,049 lines in one folder. `Carrier::run(Depart)` decided joins, shedding, slots, sharing and sending together, and there were two senders, one for slots and one for segments.
Three pieces of work were due in that function at once: threads for bytes, frames that go early or late, and triggered sources. Each test that held a carrier also compiled all of its members.

**The choice.** Six libraries, each of which can use only those before it: `frames`, `wire`, `state`, `ends`, `turns` and `dispatch`. `Carrier` hides them, and only routes orders and timers.

| Part | Decides | What is to build on it |
|---|---|---|
| `Sources` | When an instance begins | A trigger is another reason to give a turn. |
| `Dispatcher` | Whether a frame starts now, on a link or in a stage | A frame that goes early or late is another `Depart`. |
| `Exits` | The pace, the mark, and whether a sibling's bytes will do | |
| `Sender` | Only that a message can no longer be finished | A `Send` names no grant's memory, so it can move to another thread. |
| `Arrivals`, `Overload` | Which parcels fit the table, and which chains are shed | |

| Question | Options | Choice |
|---|---|---|
| Folders | Folders inside one library check nothing. | Libraries, so the linker refuses a use in the wrong direction. That needed a sixth for the shared types. |
| The sender's timers | With a queue of its own it is ready for a thread. But tasks of one microsecond then run in another order, every seed takes another course, and nothing shows that the split changed no rule. | One agenda. `Sender::advance` returns when to call it again. |
| Ending a send | A `Cancel` for each cause: the grant has gone, the node is silent, a newer grant has the pacer, the mark has lapsed. | `Exits` asks those before each parcel, as before. A sending thread will need the cancels. |
| Writes | The sender could return them as values. But a pacer must read the clock after its write has left. | A `Network` interface, apart from the programs' `Host`. |
| Pacers' claims | They lay in the pacers, but say which grant may send. | In `dispatch`. |

**The proof.** We ran 100 seeds with `--trace --frames` on release 0.6.0 and on the split: 20 each of attached, passive, with states, passive with states, and with protection, graphs and moves. All 1.18 million lines were the same.
Two differences are known, and no seed met them. A message keeps the pace that it began with if its chain is edited meanwhile. And a message for a neighbour without an address ends at once, instead of waking for each of its pieces.
