# No dead peer, name or address delays a living one

## The problem

A check from outside ran the released program in network namespaces and found five faults that loopback hides. Three have one
cause: something is shared between peers, and the dead one uses it up.

| Shared | What happened |
|---|---|
| An agent's UDP send buffer | Datagrams that wait for ARP are charged to it. With Linux's usual limit, three dead neighbours filled it, and a healthy chain was revoked 45 s after the fault |
| Asio's one resolver thread | Look-ups queued behind a silent name server, and a healthy majority had no leader for 73 s |
| One time limit for all of a name's addresses | A dead AAAA record hid a good A record |

The command-line client had the last two as well. It also waited for the resolver's thread when it exited.

## Sending datagrams

| Option | Verdict |
|---|---|
| A larger buffer | Needs root, and only moves the limit to about 40 dead neighbours |
| Send less often to a silent neighbour | A new timer, and slower recovery. The limit moves again |
| A second socket for all silent neighbours | A neighbour that comes back is silent too, and would be starved there by the dead |
| Own sockets only for silent neighbours | Fails when a cut is one-way: we hear a host that we cannot reach |
| **A socket for each destination** | No state and no limit. It also lets IPv4 send to IPv6, since a datagram names its sender itself |

These were weighed by argument; only the last was built. The sockets are not connected: a connected one reports an old ICMP error by
dropping the next datagram, which would cost a restarted neighbour a frame. Loopback destinations share the listening socket, since nothing
waits there and a thousand agents would run out of ports. The price is one system call for each datagram instead of one for a batch (not
measured), and source ports that a firewall cannot predict.

## Names

Each host has at most one look-up in flight, on a detached thread, and its last good answer is dialled at once. A dial asks the cache again
on a timer instead of being called back, because `getaddrinfo` cannot be cancelled and its thread may outlive the loop. c-ares would need no
threads, but it ignores the machine's own `nsswitch.conf`.

All of a name's addresses are dialled at the same moment. RFC 8305 staggers them by 250 ms, which is a controller's whole limit for
connecting. A few extra SYNs on a plant's network cost less than that rule.

## A machine's own name

Refusing a name that stands for 127.0.1.1 would be simple, but it is Debian's default, and the manual's own names would then be a mistake.
Treating every loopback name as "all addresses" would break several controllers on 127.0.0.2, .3 and .4 of one machine. So only 127.0.1.1, or
the host's own name on loopback, means every address. An agent must still advertise one. The list of interfaces is ambiguous wherever there is a
container bridge, so it takes the source address of its route to a controller. If every controller is on its own machine, it refuses and says why.

## Tests

`tests/networks` has ten, in 15 s. Nine fail on the released program; the tenth guards the new cache against a name that moves.
`wmem_max` is read-only inside a network namespace, so a preloaded library caps `setsockopt` instead. The addresses are removed before ARP has an
entry for them, which saves the 40 s that entries take to expire.

My first version of one test passed on the old program too. It ran a command that does not exist, and accepted any failure.
