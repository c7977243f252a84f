# K5: a flood by whoever can read a link

**Found by** reading. It was called a limit for a while, since a socket filter cannot check a seal and such a sender can fill the cable anyway. That excused too much.
A second reading found four harms that needed no full cable. They are mended.

| Harm | Cause | Now |
|---|---|---|
| A flood on one link cost the frames of all the agent's links. | All neighbours used one label, the receiver's, and shared one buffer. | Each pair has its own label. The kernel sends those that are being forged to a side socket. |
| One forged packet spoiled each parcel, with no flood at all. | Parcels were numbered in order, so the next number could be sent ahead. | A parcel is named by the end of its seal. |
| Unfinished forgeries pushed real parcels out of the table of open ones. | There was one table. | The side socket has its own. |
| Anybody could crowd out keep-alives, without reading any link. | Their port had no guard. | It has the same one. |

**Setting aside, not dropping.** Dropping a suspect label would let 200 forgeries a second cut a link that now loses nothing to them. The side socket gets at most half of the thread's time,
since Linux stops a real-time thread that never sleeps for 50 ms in each second.

**What counts as a forgery.** Counting the packets that never became a parcel would suspect a neighbour whenever packets are lost, as in an overload. So each parcel that begins counts,
and each one that opens takes off as many as its sealed number shows to have been sent.

**What is left,** and why it stays listed: a flood that outruns the side socket's reader costs the frames of the link whose label it copies. To prevent that, the kernel would have to check a seal and a
replay window for each packet, which takes IPsec or a privileged filter. The flood's first moments, until 200 forgeries have been read, still share the main buffer.
The tests are in `tests/agent_host`.

## Tried: a label that is good for one parcel

If each parcel's label followed from its number and the pair's key, a reader of the link could copy only labels that are spent. The kernel would send the next 64 to the main socket, and all others aside.

This was measured in a small program of its own, on loopback and a busy machine. A sender sent 2,000 datagrams, one each millisecond, while two threads sent copies of its last label as fast as they could. Each row has two runs.

| Labels | Links | Heard | Forgeries in the main socket | Time to renew the filter, for each parcel |
|---|---|---|---|---|
| Fixed, and set aside, as today | 1 | 24%; 38% | None | None |
| One for each parcel | 1 | 62%; 64% | 2.6; 2.3 million | 0.09 ms |
| The same | 8 | 32%; 51% | 1.1; 2.4 million | 0.5 ms |
| The same | 16 | 42%; 42% | 1.6; 1.5 million | 0.9 ms |
| The same | 41 | The kernel refuses so long a filter. | | |

A label stays good until the agent has read its parcel and renewed the filter. Copies fill the main socket meanwhile, the next parcel waits behind them, and so its label stays good for longer still.
That would also bring the harm back to all of the agent's links. So it was not built into the product.
