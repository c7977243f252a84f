# Pools: many independent cameras on a few seats

**The problem.** A [triggered chain](triggers.md) books its own seat in each standing period, since all cameras may fire at once. With a part a second and a deadline of 50 ms, a lane then holds 75 cameras.
A batcher that promises nothing serves 2,003 in simulation, if they fire independently. The aim was 80% of that, with a proof.

**The design.** A pool needs no new kind of grant. It is one triggered chain for each seat of a batch, with a gap of one batch, and a source that deals all cameras' frames out to them in turn.
Its proof has two parts. A frame within its seat's rate has that chain's proof, like any other. And `analysis/pool.h` bounds the chance that it is beyond that rate:

A seat with gap P and burst b gets every k-th frame. So a frame is beyond its rate only if, for some j, the others have sent k × (b + j − 1) frames in the last j × P. A camera with a least gap G does so at most once,
with a chance of at most j × P / G. If the cameras are independent, that is a binomial tail, and the bound is their sum over j.

The agent polices just that rate, so repairs, drains, words and counts are those of any chain.

## In the product

The bound first lived in an example that printed the seats' specs. The ledger then did not know it, and one frame beyond the rate named its seat, though the bound allows that. Now each seat's spec has the declaration.

| Question | Options | Choice |
|---|---|---|
| What a pool is in the ledger | One object with members; one chain with several frames in a message; a chain for each seat | The last. The others need cases in the planner, the ledger, the agents and the checkers. `apply` makes the seats from one spec. |
| Who picks the rate and the burst | The user; the product | The product. The seat's gap is its standing period, which admission already searches for. The burst is the least that keeps the bound. A status has both as a `trigger`, so its readers need not know of pools. |
| Whose chance of a miss it is | A second field; half of `max_miss` | Half, so `max_miss` keeps its meaning. A stored spec has the path's half, and the planner needs no case. That costs 12 of 1,848 cameras. |
| When the triggers contradict it | At one frame beyond the rate; above a share | Above twice `max_miss`, plus three frames. Two cameras on each photo-eye miss four times that share. |

The proof of each grant checks the bound again, and the outside checker sums it term by term.

## What it gains

`bench/pools.py` has one lane, batches of up to 16 frames in 8 ms, and a `max_miss` of 0.0001. It asks `schedule` for the most cameras.

| The 16 seats as | Cameras | Of the batcher's | Simulated share beyond the rate, of 2 million frames |
|---|---|---|---|
| Each camera's own | 75 | 4% | 0 |
| 16 pools of one | 336 | 17% | 0.000023 |
| 4 pools of four | 1,340 | 67% | 0.000022 |
| **One pool** | **1,836** | **92%** | 0.0000085 |

So the gain comes from sharing one queue among all seats, and not from sharing a seat.

| Real processes, 1,836 cameras, 27,540 parts | In time | From the trigger: median, longest | Seats that `status` names |
|---|---|---|---|
| Independent, three seeds | 27,540; 27,528; 26,880 | 13–16 ms, 50 ms | 0 |
| 16 cameras on each photo-eye | 26,340 | 21 ms, 41 ms | 16 |

The cameras are a list of times in one Python program, the frames have 16 kB, and the model is a sleep. It had four cores of a host with a load of 90, on loopback.
Of the worst run's 660 misses, 475 were overruns of the model, and the others were `late`. No frame of it was beyond the rate. The lane is booked to 99%, so it has little room in which to catch up.
Independence matters: in simulation, two cameras on each photo-eye miss 8 times `max_miss`, and 16 miss a tenth of their frames.

## Not built

1. **No camera's own cable is booked.** The plant knows one source device, such as a gateway or a frame grabber, and the deadline is proven only from there. To book 1,836 cables as if all fired at once would fill the host's port. A bound for the port's queue would need independence too, and a switch drops what it cannot hold, where a seat only says `late`.
2. **Seats are admitted and repaired one by one.** One that is revoked takes its share of all cameras' frames along, unless the source leaves it out. The others are then beyond their rate more often.
3. **Words are in order for each seat.** A camera's parts keep their order only if its gap is longer than the deadline.
