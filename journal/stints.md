# One host for each instance

**The problem.** Each host of a device worked out from its own grants whether the device was its to serve. [Handovers at an instant](changing-hosts.md) mended the drain, and N1043, N1048 and N1104 each mended one more case.
The outside check still found a PLC served twice or out of order in 25 of 59 changes of host. Its record showed why no such patch could end that: a host that has only a duty, or a grant that lacks the sink,
never hears of the grant that leads through the other host.

| Option | Verdict |
|---|---|
| A lease: a host that hears no controller falls silent | It alone also mends N1110. But every chain with such a device would stop with the controllers, against promise 7. |
| The repair waits until the old host confirms its stop | Exact while that host is heard. A dead one is known only after 0.9 s, so the commonest repair would take that long. |
| Hold a repair like a migration | It would say `running` before any frame had flowed, and does nothing for a graph without its sink, or for two versions. |
| **The ledger gives each instance to one host, and the carrier obeys only that** | Chosen (`ledger/stints.h`, `carrier/stints.h`). |

Only the last was built. The stints are a function of the grants' terms and health, with one rule: nothing changes less than 0.1 s ahead, or a period more for a camera.
Drains and changes name their instants so far ahead anyway. Each stint also says when the host before it has finished, which gives the order (N890). The duty follows the stints, which gives the counts (N1111).
The forecast's guesses at which cycles were another host's are gone, and so are the rule by which a source withheld frames from an older grant, and the duty's guess at a repair's first frame.

## What it costs

- A repair through another host gives its first result from 0.1 s after it is granted, rounded up to a cycle, and a period later if the camera moves. With a period near a second that passes the two seconds. A camera that has had its turn for a cycle cannot get another, so there the two promises exclude each other.
- A false alarm that has led to such a repair costs about as many cycles again as it lasted. [We had refused that before](changing-hosts.md), but the alternative is two hosts at once.
- A camera's agent that hears late sends frames to a host that no longer has the sink ([N1260](bugs/n1260-n1263-around-hosts.md)).
- A carrier with stints wakes at least every 20 ms, to tell a stall from a sleep.

## What cannot be mended

The promise has since been settled the other way, and [the hosts' pact](host-pact.md) keeps it.

Take a host that has a whole chain and both its devices, and hears nobody else. In one world all other machines are dead, and the chain is promised to run on. In another only its own links to them are cut, and the chain is promised to be repaired or revoked within 2 s.
The host sees the same in both, so it goes on in both. The controllers cannot tell the second from its death, so they repair. Then two hosts serve the device. Only the device hears both, so only it can decide. That is N1110.

Waiting for the old host would narrow it, to hosts that stay unheard for 0.9 s instead of 0.1 s. So a controller's failover just at a handover is a choice, and only the partition is forced.

## What I got wrong

| Guess | What showed it |
|---|---|
| A stint's host has finished when its own last result is due. | After a false alarm, a short stint ended while the host before it was still telling. |
| A camera needs no order. | A host that woke from a pause caught up on turns after the next had begun. |
| The last result is due at the end of its slots. | A frame rate waits for its instance, and a drain lost a cycle. |
| The grants' terms tell the past too. | An abort overwrites the old term, and seven results in flight were called lost. |
| A source follows its order. | It leaves out a spec that is aborted just before its instant. The outside check found the other host telling of those cycles as lost. |

## Results

The outside check ran four times on the passive plant, on a busy machine, as the code grew. Of 86 changes of host, none was twice or out of order. The slowest repair took 851 ms, against 765 ms before.

| Seed | Changes of host | Other departures |
|---|---|---|
| 102 | 22 | The last of the wrong guesses above. |
| 102 | 25 | Two chains of a sink without hosts had 7 and 12 good cycles in no count. In the one that I read, a change was cancelled while its camera was cut off. |
| 104 | 10 | None. |
| 105 | 29 | None. |

The simulation no longer excuses two hosts during an outage, or their results out of order. In 300 seeds of `--passive --with attached` it had excused 42 such frames, and those seeds now pass without that.
It still excuses a host that is out of touch. One of 60 seeds of `--passive --dark-zone` failed and was not traced: a simulated chain, which has no stints, lost 6 cycles with a `gap_us` of two.

I could not make `Stints.AnInterruptionPassesThemOnToo` fail. The fault that it was written for, stints that were forgotten between a retire and a put, showed only in a seed.
