# Orders that a source works out from the present, and confirms

## The problem

In release 0.4.0 a source paired the changes in one batch of news: a grant whose end had moved, with one whose start had. That was right only if it had heard
each step. A source that heard of a cancel after it had switched could stay silent (K7). And no controller knew what a source had heard, so `retire` said "Done"
while the PLC went on to get 91 more results (K9).

## The design

The ledger gives each grant a term. `agent/source_order` turns the present terms of one chain, and the turns that the source has given already, into the terms that
it keeps to. It needs no earlier order. So a message, a whole table and a neighbour's hearsay all take the same code.

The feed asks for a confirmation after the news that holds the order, on the same connection. The agent answers when it has acted on that batch. We also considered
a revision number in each heartbeat. That costs no message for each chain, but adds up to 100 ms to every switch, and cannot say where a late source has switched.
It was not built.

## What went wrong first

An abort just before the instant took three tries. The ledger then orders the old version until T, the candidate from T to B, and the old one from B on.

| Rule for a source that hears in time | Result in the simulation |
|---|---|
| Never begin an aborted version, and let the old one go on | With another camera, the old one could hear late and stop, while the new one never began. That left 110 ms without frames. |
| Begin it unless the old one goes on in this agent | Now both cameras could send, and the sink dropped the old one's frames without a word. |
| Leave it out only if this agent has every source of both versions. Otherwise pause from T to B. | Each cycle has one frame, at six times of hearing from 120 to 3 ms before T. Kept. |

Other wrong guesses:

- **"Keeping a deaf source's grants is only safer."** It also let a retired chain go on driving its PLC, since the agents on the way no longer dropped its frames.
  The sink's agent now does.
- **"Hearsay needs no change."** It learned of a drain only when the grant was removed, which now waits for the very agent that cannot hear. Neighbours now pass on
  that a grant drains. That still came 300 ms late, until the news of a drain carried the ledger's time, by which agents tell who knows more.
- **"K7 is the source's fault."** The source did go back on hearsay. Its sink, in the same agent, dropped those results, since nobody had told it of the new duty.
- **"A later version ends the one before it."** True, but it must not give more time to one that had stopped already. An interrupted spec got one more frame so.

## A change of phase

In a migration the source used to pass its turn whenever it heard, so a sink that lost the next frames could not know their names (K14).
Both now work the cycle out from the old grant's `stop_us`, about 100 ms after the ledger's decision. Passing it only at the stop would be simpler, but would leave a line
for another half second on a path that nobody repairs. Graphs with several cameras do that, since their cameras must agree.

## What stays

An agent needs about 0.3 s to miss its controller. Until it has asked its neighbours, its camera follows the last order, and the status names it as `unconfirmed`.

## The rules in 0.7.0

### How a grant starts

A new grant's source probes each of its **branches**: the hops in a row to a sink, or to a join that another branch goes on through.
It releases once all of them have answered, and [its order](../docs/internals/life-cycle.md#grants-and-orders) allows. The grant becomes `active` when a controller has heard that from every source.
A grant also releases once its second copy and one of its fallbacks have answered, so that the fallback has frames to carry.
For a running chain with protection or a standby, a source says so a deadline later, when no frame is left that only the old grants have.

### Terms

Each grant has a **term**, outside which it releases nothing. A chain's terms together are its sources' **order**. A source runs the version whose term
contains the present, whatever it has missed before (`agent/source_order.h`). If it hears late, it changes over at the first instance for which it has given no turn.

After each new order the controller asks the source's agent to confirm it, and asks again every 100 ms. The answer says where the source has switched, if that was late.
An abort is confirmed only after the last turn of the aborted version. [The life cycle](../docs/internals/life-cycle.md) says what waits for a confirmation.

### In the ledger

A new version's grants are *held*, and have no term until the change is armed. The ledger then names the instant at which the old term ends and the new one begins.
A source that hears late switches at the next instance that it can, and says where. If it is over 0.1 s late, it first probes the new path again, since that may have died meanwhile. If the new spec has only other sources, the old ones are told to stop once
those have confirmed. A simulated spec that shares no frames with the old one simply overlaps it.

An abort leaves the old term whole if the sources can hear of it before any turn of the new version. A source gives that version no turn before the old one's last, however long the new period is.

Whenever a term changes for a grant that a source already has, or its turn passes to another phase, the chain's `order` becomes that revision, and the source is `unconfirmed`. This one number serves
switches, aborts, retires and drains. After a restore, a node whose agent has not been heard since is named as well, and its chains do not say `running`.

A sink's *duty* follows the frames. It passes to the new version at the switch, and back at an abort, so no count depends on how a trial ends.
