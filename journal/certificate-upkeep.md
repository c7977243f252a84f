# Renewing and revoking certificates

## The problem

Certificates spanned 1,855 days, and Apple documents a limit of 825 (no Apple device was tried, before or after). All ended together.
Expiry was checked only at a handshake, so open connections would hide it until the first cut, which would then be final. A stolen key
meant a new authority and a restart of everything.

## Reloading

| Option | Outcome |
|---|---|
| SIGHUP, as in Nomad and Consul | One more step on each of 500 machines, and forgetting it shows two years later. The signal is now ignored. |
| Read the files at each handshake, as etcd does | A disk read on the thread that hears the agents, and open connections never change. |
| **Compare the files once a second, on a thread of its own** | Chosen. Only this one was built. |

Files arrive one by one, so a key may not match its certificate for a moment. A set is taken only if the pair matches, its own `ca.pem`
vouches for it, and it names at least the same nodes. Without the last check, a neighbour's directory copied by mistake would have the
controller reject the agent, which then exits.

My first design verified each open connection again against the new authorities. It missed that a connection made with an old certificate
would keep the expiry warning alive for ever. The simpler rule covers both: after a reload, every connection is made anew, at a random
time within 10 s. On the steelworks with 3,000 chains and 100 agents, renewing all 103 certificates at once took 9.8 s, with no election
and no new revision (one run).

An expired certificate does not end an open connection. That would let one wrong wall clock stop the plant.

## Revoking

The ledger lists hashes of public keys. A certificate's own fingerprint would not do: the holder of an ECDSA signature can make a second
valid one, and with it another fingerprint. Serial numbers can clash between two authorities.

A connection compares one atomic counter before each frame, and once a second when idle. Controllers send the list down every TLS
connection, below the protocols. So agents refuse a revoked controller, and a controller with an empty disk knows the list before it has a
ledger. It is only ever added to, so the order in which it arrives does not matter.

What it does not do: HTTP clients learn nothing of it, and a revoked agent keeps the keys that it already shares with its neighbours. After a
cold start, a revocation that is not yet in a snapshot takes effect only once the log is applied.
