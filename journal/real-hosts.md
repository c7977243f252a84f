# Real frames on hosts that are not set up for them

## The problem

An outside check ran attached chains under an MTU of 1,450, without UDP segmentation, and with Debian's socket buffers. In the first two cases
no frame passed, the link stayed healthy, and a chain stayed displaced for 72 s. In the third, 21 of 251 frames were lost after pauses that the
profile allowed. Headers were not booked, keys never changed, and anyone could keep the real-time thread busy. Each cure had to work beside
agents of the earlier release.

## Segmentation and the MTU

After `EINVAL`, `EMSGSIZE` or `EIO`, a neighbour gets single datagrams for ten minutes, and the kernel fragments them if it must. Smaller
segments would avoid fragments, but an earlier receiver demands full ones. The test needs no shim: `SO_NO_CHECK` makes Linux refuse to cut.

## The send buffer

The check proposed to retry until the frame's last chance. But it lost nothing with a buffer of 4 MiB, so the socket now keeps that much itself,
and knows nothing of frames. Of 17 parcels at once on a shaped link with the stock buffer, 8 came without the retry, and all with it.
The receive buffer cannot be helped in that way. If it overflows, the gaps degrade the link.

## A link that passes nothing

| Option | Why, or why not |
|---|---|
| Count unsent parcels against the link | Misses a firewall, and a path that drops large packets in silence. |
| Small numbered parcels on the payload port | Misses a firewall. |
| The receiver expects frames for its grants | It would blame its link for a dead camera. |
| **The sender says on the control socket that it has sent** | Chosen. It needs a new record, so it waits for feature version 2. |

At first four such words without a parcel degraded the link. That failed the test that one outage of half a second is no reason to leave,
so it is six, or about 0.8 s. Then the simulation paused a receiver, which woke to a backlog of such words and blamed its link. Those that are
read together now count once.

## Headers

Each burst of frames is a parcel with its own head and seal, so the overhead depends on how thinly a grant spreads its frames: from 2.8% to 10.9%.

| Option | Booked | Why, or why not |
|---|---|---|
| By the grant's own bursts | exact | A message's size would depend on its slots, in the planner and in the proof. |
| Seal 44 frames at once, and send the segments in their slots | 4.2% | The socket would hold sealed parcels across slots, and a switch would have more open than its 128. Not built. |
| **The worst case in every frame: 154 of 1,500 bytes** | 11.4% | Chosen. It is a function of the size alone. |

A larger budget never carries a message later, so such a grant also passes the proof of a reader who knows of no headers. The flag is on the
grant and not on the spec: an edit gives stored grants a new spec, and an agent cannot tell one chance with headers from two without.

## Keys

The top 16 bits of a datagram's counter now count keys, and were always zero. Turning by the number of datagrams would have been simpler, but
small ones would then shut out an earlier agent after two days, far from any limit. So blocks are counted, and that happens only after
2^47 of them. A neighbour that is met again goes on from the sum over all neighbours, as its counter does.

## A flood

A limit on the time for reading would drop the real frames with the rubbish. A filter on source addresses fails behind NAT, and on one host.
A parcel's number was eight bytes that are only ever compared, so four of them now carry a mark of the receiver, which a socket filter checks.
Earlier agents send no mark. So the filter is set only after 176 unmarked datagrams in a second, lasts a second, and is never set while such a
neighbour is heard. Whoever can read the link can still copy the mark.

## Checked by hand

An attached chain ran on a cluster of release 0.2.0 while its controllers and then its six agents were replaced one by one. Intact results
came at every stage. The end-to-end test of moves also passed, with no miss, on a loopback with an MTU of 1,400.
