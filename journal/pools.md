# Pools: many independent cameras on a few seats

**The problem.** A [triggered chain](triggers.md) books its own seat in each standing period, since all cameras may fire at once. With a part a second and a deadline of 50 ms, a lane then holds 75 cameras.
A batcher that promises nothing serves 2,003 in simulation, if they fire independently. The aim was 80% of that, with a proof.

**The design.** A pool needs no new kind of grant. It is one triggered chain for each seat of a batch, with a gap of one batch, and a source that deals all cameras' frames out to them in turn.
Its proof has two parts. A frame within its seat's rate has that chain's proof, like any other. And `examples/pool/seats.py` bounds the chance that it is beyond that rate:

A seat with gap P and burst b gets every k-th frame. So a frame is beyond its rate only if, for some j, the others have sent k × (b + j − 1) frames in the last j × P. A camera with a least gap G does so at most once,
with a chance of at most j × P / G. If the cameras are independent, that is a binomial tail, and the bound is their sum over j.

The agent polices just that rate. So `beyond_rate` in `status` says that the triggers contradict the declaration, and repairs, drains, words and counts are those of any chain.

## What it gains

`bench/pools.py` has one lane, batches of up to 16 frames in 8 ms, a burst of 4, and a bound of 0.0001.

| The 16 seats as | Cameras | Of the batcher's | Simulated share beyond the rate, of 2 million frames |
|---|---|---|---|
| Each camera's own | 75 | 4% | 0 |
| 16 pools of one | 384 | 19% | 0.000064 |
| 4 pools of four | 1,376 | 69% | 0.000033 |
| **One pool** | **1,848** | **92%** | 0 |

So the gain comes from sharing one queue among all seats, and not from sharing a seat.

| Real processes, 1,848 cameras, 15 s | In time | From the trigger: median, longest | Seats that `status` names |
|---|---|---|---|
| Independent, four seeds | 110,864 of 110,880 | 12–13 ms, 39 ms | 0 |
| 16 cameras on each photo-eye | 24,888 of 27,720 | 20 ms, 37 ms | 16 |

The cameras are a list of times in one Python program, the frames have 16 kB, and the model is a sleep. It had four or eight cores of a busy host, on loopback. The 16 misses were in one run, and 15 of them were overruns of the model.
Independence matters: in simulation, two cameras on each photo-eye miss 9 times the bound, and 16 miss a tenth of their frames.

## Not built

The first design had a pool as one object in the ledger, with members that book their own cables. It needed stored fields, a message with several frames, and cases in the planner, the ledger and the checkers. We tried the parts that exist first, and they reached the aim on the lane. What they leave out:

1. **No camera's own cable is booked.** The plant knows one source device, such as a gateway or a frame grabber, and the deadline is proven only from there. To book 1,848 cables as if all fired at once would fill the host's port. A bound for the port's queue would need independence too, and a switch drops what it cannot hold, where a seat only says `late`.
2. **The ledger does not know the declaration.** `explain` shows a seat's proof, and not the bound. A seat that is revoked takes its share of all cameras' frames along, unless the source leaves it out.
3. **Words are in order for each seat.** A camera's parts keep their order only if its gap is longer than the deadline.
4. **One frame beyond the rate names its seat,** though the bound allows one in 10,000.
