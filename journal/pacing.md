# Pacing real frames, and freed room

**The problem.** The proof for ordinary switches holds only if no port gets more marked bytes than are booked. A sender can break that by bursting, by marking what nobody has booked, or by
going on with a grant that the ledger has given to another.

## What pacing costs

A send window of 250 µs allows a stream of 20 Mbit/s one packet at a time, where a cable's parcel has 44. `bench/paced_streams.py` has a server take in streams and send each on, over loopback, with packets of 1,500 bytes.
These are single runs of 6 s on six cores of a busy machine. Each cell is the share of a core that the server's carrier took.

| Streams, and Mbit/s of each | Wake-ups on a common grid, and a write for each parcel | With one write for each way, too |
|---|---|---|
| 50 of 20 | 93%, and 677 of 3,047 frames late | 68%, and none late |
| 10 of 100 | 78% | 62% |
| 2 of 500 | 51% | 54% |
| 4 of 1,000 | 81% | 71%, and 16 of 248 late or lost |

In the first two rows up to 1.3% of the frames also overran in their Python programs. We had guessed that a shared write would not be worth its code, but the first row is within the default `carry_mbps`.
It needs the pacer in two steps, since the clock must be read after the write. Much of what is left is waking 8,000 times a second, which a longer `send_window_us` should cut.
A second run beside a build was far worse: 42% of the first row's frames were late, and 35% of the last row's. Reading for a cause, we found that streams which are due together always look a little overloaded, so
the losses of a stall could have chains [shed](carry-limit.md#an-agent-that-falls-behind-anyway). A timer must now be over 400 µs late for that.
That was not the whole cause. In two more runs, at a load average of 90, 14 and 16% of the first row's frames were late, and 1 and 5% of the last row's. No run had a quiet machine. [Paced wake-ups](paced-wake-ups.md) has the cause.

**Not measured:** real cards, and a server whose slow streams each go to another host, where no write can be shared.

## What is not a message

A message's booking has no byte to spare: a small one may get a rate of exactly one packet in a period. But the carrier also sends news of dropped frames, the names of copies and test parcels.

| Option | Why, or why not |
|---|---|
| As ordinary traffic | A flood loses them, and with the name goes a standby's whole frame. |
| Through the pacer | Late news leaves the pacer in debt for up to a period, which costs the next frame. Names would have to ride in the last packet's head. Designed, and not built. |
| **With the keep-alives, in the class below** | No rule is needed. Reserved frames overtake them, so they are not numbered for the loss meter. |

A fallback that shares its twin's pacer must silence the twin, or the twin's earlier run uses up the pacer in every period. Our first rule was "the fallback wins". A promoted fallback is a grant, so it is now "the newer grant wins".

## Freed room

The ledger frees grants at once in many places: at a verdict, in an exchange, in an interruption, when a repair is taken back. Several of those book the same room again in the same command.

| Option | Fault |
|---|---|
| Keep the room booked until an end confirms, and let the receiver confirm each grant to its sender every 200 ms | An exchange or an interruption could never be booked, and a chain could be revoked for room that is free a moment later. It also needs a protocol for each grant on each way. |
| A lease from the controllers, which every new grant waits out | Chains lose their marks when the controllers are away, and every move waits a second. |
| The same by the ledger's time, which neighbours pass on and which stands still with no controller | A hall that loses only its management network loses its marks, and so do agents that are slow to return after the controllers restart. |
| **Book it at once, but let the new grant mark only when the old sender has confirmed or failed** | A sender that is `unreachable` holds up a grant that needs its room, as an unconfirmed source does already. |

Only the last was built. A grant that has drained is not listed, so moves, drains and retires cost nothing. Nor does a grant wait if its ports have room for both.

**Why a failed sender need not be waited for.** Its receiver has missed it for 900 ms, and says so in its keep-alives or is not heard. So the sender sees a silent way too, and stops marking after 750 ms. If it was stalled, its carrier's
permission has run out. Our first version began again when the way was heard again, which is just when an old table does harm. It now takes a controller.

**What it costs.** With no controller, a cable that is out for a second leaves its chains unmarked until a controller is back.

**What it assumes.** Two agents that have both failed, but still hear each other, share no port with agents that are heard. Their room counts again as soon as they are merely `unreachable`. A restored backup does not know
the grants that were made after it, so their senders are not waited for. Nothing stops a hosted camera. [U3](bugs/u3-freed-room-used-twice.md) has since narrowed the last two.

**The check.** `MarkedFrames` in the simulation sees every marked parcel. It holds each against its pacer's bound, and requires that a freed segment which still marks fits its ports beside all booked ones that have begun to.

## The rules in 0.7.0

### Sending

The carrier sends a segment's message by [its pacer](../docs/switches.md#the-rules) (`wire/pacer.h`), in packets of the plant's `mtu`. It wakes at multiples of half the send window, so all of its streams
share their wake-ups, and each sends the packets that are allowed by then as one parcel. The parcels for one way are one write to the kernel.
A message that can no longer be finished in time is given up at once, as `host_lag`.
If two grants have the same frame for one pacer, the newer one sends it: that is the fallback, or the grant that it has become.

| What an agent sends along a way | Its class |
|---|---|
| A message that has passed its pacer | Reserved. Only these parcels count when the way's loss is measured, and their delay counts from the end of the run and of the queues' bounds. |
| The same, while its [room may be another's](../docs/switches.md#freed-room) (`ledger/grants/freed_room.h`, `agent/marking.h`) | Ordinary |
| The rest of a message that is [too late for its pacer](hosts-that-are-always-late.md) | Ordinary |
| News of a dropped frame, the name of a copy, a test parcel | That of the keep-alives |

If the plant states the cards' addresses, each datagram goes from the way's own address to its far one. Otherwise, and always on loopback, it goes to the address that the neighbour has advertised.
No agent carries a stretch. A hosted camera's program may answer until its frame is due to leave the host, and a hosted PLC's program gets each result when its stretch's run begins.

### Freed room

No switch can stop a sender that has not heard that its grant is gone. So when a failure or an interruption frees an attached chain's segment, its rate is not used again until the sender confirms that it has stopped.
That normally takes some tens of milliseconds, and for an `unreachable` sender it takes until that is heard again. A new grant that needs this room does not start meanwhile, and its status says what it waits for.
A repair does start at once, but until then it sends its frames as ordinary traffic, with no guarantee.

A sender that has `failed` is not waited for. An agent that has been stalled for 0.75 s, or whose way has been silent for so long, stops marking its frames by itself, and begins again when a controller serves it.
An agent that has only lost the controllers goes on marking.

A hosted camera confirms nothing. Its source program must stop it within two periods and 0.2 s of its last turn, as [the GigE source](../docs/devices.md) does. Its room is kept for that long after its host has confirmed or failed.
Only the same camera gets it at once.

After a restore, an agent may still be running grants that the backup lacks. So an attached grant that crosses passive switches awaits its room, until each agent from which a tree leads to one of those has reached a controller again, or has fallen silent to its neighbours.

| Meanwhile | Does |
|---|---|
| A grant that its agents have run all along | Goes on as before. |
| A grant that only the backup has, or whose agent has restarted | Runs, and sends its frames as ordinary traffic. |
| The repair of a `displaced` chain | The same. |
| A new spec, or a readmitted chain | Waits. |
| A drain, a new fallback, or any other move of a chain that runs or of an armed spec | Goes ahead as usual, with its marks. |
