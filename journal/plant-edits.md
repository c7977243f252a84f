# A change of the plant costs what it changes

## The problem

One more device held up all decisions on the campus for 0.6 to 1 s, and at five times that size for 4 to 6 s ([N715](bugs/n715-a-plant-change-builds-all-anew.md)).
That was measured with requests that need no planner. A put waited three times as long, since each planner thread was loaded anew. The benchmark now times both.

Every step redid the whole plant. Traced on the campus in release 0.6.0:

| Step | Took | On |
|---|---|---|
| Choosing the probes, twice | 1.6 s | A background thread |
| Building the plant and booking every grant, twice | 470 ms | `decider` |
| The same once more | 244 ms | `controller` |
| The ways in use | 319 ms | `controller` |
| Loading a planner | 1.2 s | Each of six to ten threads |
| A whole table for every agent | 3.9 s until the last | `tables`, and all news waited for it |

The limit is one commit, about 4 ms, since no grant is touched.

## Options

| Option | Verdict |
|---|---|
| Share a plant's tables with its successor | Every reader takes a plain vector of nodes or links, also in the planner's inner loops. Not tried. |
| Copy the plant cheaply, and patch it | Building the campus's takes about 45 ms with its stretches. A copy would be quicker, but would still grow with the plant. Not tried. |
| Two entries, one to stage the plant and one to switch | It would store a state that decides nothing. |
| **Build it ahead on every controller, and log an edit** | Chosen. A notice goes round first, and `change_by` finds the result again. If the notice is lost, only time is. |
| Book again only the chains on the altered parts | The most general. But [guessing which chains a change touches](plant-check.md) has been wrong six times. It [came later](#changes-that-alter-or-remove-parts). |
| **One class of change that provably touches none** | Chosen: it alters no part, and hangs new links only on switches and new nodes. A new cable at a device can move it to another agent, and one at a host can reroute a stretch, so those are out. |

`tests/controller/added_parts_test.cpp` holds each shortcut against the long way, on random plants that grow: the plans, the levels, the judge's ways, and all that an agent would have been told.

**The probes are now stored,** in snapshots and as a difference in each edit. [N715's first fix](bugs/n715-a-plant-change-builds-all-anew.md) had turned that down, as a stored field for something that follows from the plant.
But a restart then chose them again, once for the snapshot and once for each change in its log. Storing them also lets a later release choose differently.
Hosted devices have no bearing on them, so adding one chooses nothing.

**Two scans for each agent.** A slice and a table each went through all nodes to find the agent's hosted devices. That was quadratic, and is now an index.

## What went wrong

- The test that counts memory still saw 350 kB for 4,000 agents. A vector that grows by one row moves all of them. The two large tables now keep an eighth to spare.
- The simulation's storms first added devices that its faults knew nothing of, and it crashed in one run of thirty. They now add up to three, which no chain uses.
- [Resumed TLS sessions](restart.md#handshakes) were expected to matter, and did not.

## Measured

`bench/scale/agents.py` with the step `grow`, on an idle machine: three controllers with TLS and 7 cores each, and light agents. One hosted device is added, while each controller is asked for one decision and one plan after another.
A figure is the longest wait at any of the three, in ms. Semicolons separate changes. The hosted campus is without its two kinds of control loop.

| | Decisions | Plans | Tables sent | The command, s |
|---|---|---|---|---|
| The hosted campus, 11,200 chains: before | 1,618; 1,455 | 3,144; 3,046 | 1,158; 1,040 | 5.0; 2.9 |
| Now, in three runs. The aim is 20 | 12; 21; 10; 8; 10; 32 | 66; 310; 63; 42; 38; 39 | 2 | 0.9 to 1.5 |
| Five times that plant, 48,647 chains. The aim is 100 | 153; 27; 24 | 268; 177; 208 | 2 | 5.1 to 6.8 |
| The site with 15,000 agents and 75,000 chains, on agent switches | 94; 84 | 105; 112 | 1 | 1.6 |

There was no election. The larger campus's load gave up at that number of chains. It and the campus's first two changes were in a run in which the machine waited for its host's cores.
The site had 239 to 281 ms in release 0.6.0. What is left there is not traced. The judge's ways were the last 90 ms on the campus; the other steps were not measured apart.

## Changes that alter or remove parts

The first design left these to book everything again: twice in the decider, once in the committed ledger and once in each planner. An added server did so in each planner.

We had turned down booking only some chains again, since guessing what a change *harms* had been wrong six times. But that is two questions. Harm is still proven for every grant, beside the decisions.
What a grant *books* follows from few things: the plant's settings, its hops' links, and the nodes at their ends with their homes. `Rebooking` compares those rows whole, so it need not know which field matters.

- `Occupancy::set_plant` takes the chains on rows that differ out of the ports and the agents in the old plant, and puts them back in the new one.
- The decider does that on its own bookings, and looks whether those chains still fit. If not, it goes back and takes the long way, which has the last word. So it does while a change holds old room.
- A planner keeps its occupancy, and works out only its prices again.

`AlteredParts.N715*` holds the verdicts, levels, loads and plans against those of a ledger and a planner that are loaded anew, over 1,600 random changes.

The longest wait at any of three controllers, in ms, on an idle machine, with three seeds of the hosted campus and 14,600 chains. [Loads](loads.md#measured) has the method.

| | Decisions before | Now | Plans before | Now |
|---|---|---|---|---|
| A server is added | 23; 14; 28 | 13; 16; 16 | 1,355; 1,004; 1,222 | 93; 94; 92 |
| A server in use gets another lane | 1,106; 1,073; 899 | 69; 69; 81 | 2,150; 2,143; 1,978 | 173; 209; 214 |
| An idle server is removed; one controller, one run | 1,147 | 52 | 1,918 | 116 |

## What is left

- **A change that does not only add still sends every agent a whole table,** and the judge learns its ways anew. Who must be told depends on the ways' views, which hold delays and addresses of whole paths.
- The decider and the ledger still look once at every chain, for its links and its wording. In a profile the decider spent 27 ms on `Rebooking::concerns`, in two passes, and 16 ms on its index of chains by link. A later run on two cores for each controller gave 60 to 110 ms in all.
- An added device showed no function above 3 ms on the two threads that decide. Ten such changes held decisions for 22; 25; 10; 9; 10; 14; 56; 33; 72; 11 ms, with a disk that others kept busy and the last four under the profiler. With no change it was 9 to 16 ms. We take the outliers for syncs and waits for a core, but did not show that.
- **Each planner builds its own `Topology`,** and works out all its prices again if edge nodes differ.
- The command itself takes seconds. It reads the whole file, and proves every grant on a background thread.
- An agent that was not concerned keeps its old bookmark, so its next subscription brings a whole table.

## The rules in 0.7.0

### A change of the plant

1. **Check.** The controller that gets it proves every spec and grant of `claims_of`, which includes what an abort would bring back, and books the whole ledger in the new plant (`ledger/requests/plant_check.h`).
   It also chooses the probes, unless only hosted devices differ. All that runs beside the decisions.
2. **Build.** It sends the others an *edit*: the nodes, links and probes that differ (`model/plant_edit.h`). Each builds the new plant on another thread (`controller/next_plants.h`).
   The change is proposed when they have, or after 3 s. One that has missed the edit builds the plant as it applies the entry.
3. **Decide.** The decider proves the chains that have changed since the check, and logs the edit. If that fails, the change starts over.

What follows depends on whether the change *only adds*: it alters no part, and its new links hang on switches or on new nodes.

| | If it only adds | Otherwise |
|---|---|---|
| The decider and each ledger | Keep their bookings | Book again the grants on the parts that differ |
| The planners | Keep theirs, and their prices unless edge nodes are added | The same grants, and all prices |
| New slices, and across passive switches whole tables | For the agents that have a new neighbour, device or way | For all agents |
