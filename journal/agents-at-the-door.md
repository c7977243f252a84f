# What an agent says is checked once, at the door

Each reader of an agent's message used to check what it happened to need, and testers found the gaps between them (N1640, N1645, N1648, N1650, N1651). There are now two steps, before any reader.

1. **Limits that need no ledger** (`protocol/agent_input`). A message is measured before it is decoded. Its indexes, names and enumerators are then checked. A breach ends the session.
2. **Ownership** (`feed/own_word`). What is about another agent's nodes is taken out, and the session goes on.

The first step does not compare indexes with the plant. A controller's plant may lag, and a heartbeat that had lost its report on a new cable would vouch for that cable.

A malformed message no longer gets `Rejected`. That makes an agent exit, which would stop its chains over one report. When too much waits to be read, only sessions with more than their share are ended.
It used to be whichever spoke next.

`ExtremeFields` in `controller_test` fills every field of every kind by its tags, so it covers new ones by itself.

A certificate may have two sessions for each node that it names, and two more. A further one ends the oldest.

**Not bounded:** the sessions of a cluster without certificates. Any agent's `traffic` still sets the share of chains for which lost cycles are presumed.

## The rules in 0.7.0

An agent's frame may have 128 MiB. Once decoded, its counts or timings may take 256 MiB, a greeting or a heartbeat 32 MiB, its misses or a testimony 8 MiB, its relayed reports 64 KiB, and any other message 4 KiB
(`protocol/agent_input.h`). A controller hangs up on an agent that passes these, and ignores what one says of another's nodes (`feed/own_word.h`).
A certificate may have two connections to a controller for each of its nodes, and two more. A further one ends the oldest.

A message between processes that is longer than 64 MiB goes in parts, and an agent stays with a controller while such a message comes in.
No listener accepts a connection into the last 16 to 64 descriptors, which are left for the store.
