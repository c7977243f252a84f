# Keys for each pair of agents

**The problem.** Every agent knew the cluster's secret, and datagrams were only authenticated with it. One agent could pose as
another, anyone on the wire could read a user's frames, and a recorded datagram of another stream made a channel start its
numbers again, so it could be replayed.

## Where the keys come from

| Option | Why not |
|---|---|
| Derive them from `secret` | Every agent has it. |
| Derive them from the API token | Clients have it, and tokens can be replaced. |
| A random root key in the ledger; controllers hand out each pair's key | The root is then in every backup and snapshot. A restart also needs a fresh salt from both ends, or it repeats nonces and accepts old datagrams. That salt has to travel through the ledger anyway. |
| A handshake between neighbours (DTLS, Noise) | More states and timers on the path whose silence is our evidence of failure. On loopback there are no certificates to sign it with. |
| **Each run makes an X25519 key pair, and the controllers pass on the public half** | Chosen. |

The public key is that salt and the key in one. Nothing secret leaves a process, so there is nothing to get by claiming
another's nodes. To pose as a node, an agent must register for it, and the controller checks its certificate for that.
A restart of either end gives new keys, so counters can start at zero and old datagrams do not open.

The key travels inside the agent's address, as one opaque text, its *contact*. The ledger, the feed and the agent's core
already handled a neighbour whose address changes, so none of them changed. It also settles a case that a separate field
would have left open: an agent that registers another's address has another contact, and so another channel.

Three things were nearly wrong:

- An agent may register another's public key under its own address. With keys derived from the two public keys alone, a
  common neighbour would have used one key with two counters. So both whole contacts go into HKDF.
- A neighbour that is forgotten and met again has the same keys. Its counter goes on from the number of all datagrams ever
  sealed, and the last number taken from it is remembered.
- A dead process's registration can be committed after its successor's. With a fixed port that used to be harmless. Now it
  would leave the neighbours with a dead key for good, so a controller closes the session of an agent whose registration has
  been overtaken, and the agent registers again.

**What it costs.** A link to a restarted agent stays silent until the neighbour has heard from a controller. The restarted
agent needs one for its table in any case, so this matters only if the neighbour alone is cut off. An agent whose certificate
is revoked can still speak on its own links until its nodes are given to another.

## The cipher

One end, in ns, with OpenSSL 3.0.19 on a loaded EPYC; the better of two runs, each the best of nine:

| Bytes | SipHash (before) | AES-GCM | **AES-OCB** | ChaCha20-Poly1305 | `CRYPTO_gcm128` with our own counter loop |
|---|---|---|---|---|---|
| 40 | 65 | 202 | 187 | 568 | 108 |
| 200 | 123 | 218 | 208 | 742 | 133 |
| 600 | 302 | 320 | 262 | 887 | 244 |
| 1,360 | 576 | 492 | 290 | 1,197 | 443 |
| 60,000 | 22,322 | 13,953 | 6,471 | 22,283 | 19,449 |

I began with GCM, and guessed that it would match SipHash on short datagrams. It did not: a call through EVP has a fixed
cost of nearly 200 ns. OCB has that too, but is twice as quick on a frame. Sealing and opening
together now take 0.2 to 0.3 µs more than before up to 200 bytes, the same at 600, and 0.45 µs less for a full datagram.
A datagram's system calls take 11 to 22 µs. The last column would nearly close that gap, but means writing a cipher mode's
inner loop ourselves, and keeping two ciphers.

Encrypting with OCB is quicker than the old tag alone on anything large, so loopback has no mode of its own.
