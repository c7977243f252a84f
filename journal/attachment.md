# How a user's process attaches

**The problem.** No byte of a user's could pass through a chain. Their programs must now get frames of up to megabytes in their
slots, from the one thread that carries every attached chain of a node. So whatever a program can make that thread wait for, it
can do to all its neighbours.

## The design

[Rings](rings.md) have since taken the records off the socket.

A `SOCK_SEQPACKET` socket carries fixed records, and frames lie in sealed `memfd`s. The kernel keeps the records apart and reports
a death at once, and no index, lock or counter lives in shared memory. Nothing that a program writes there is ever parsed.

| Choice | Other options | Why |
|---|---|---|
| One sparse file of 512 MiB for a program's inputs, and one for each process's outputs | A ring of fixed size, agreed at attach | A stage attaches before any chain names it, so nobody knows the sizes yet. A kept frame or an overrun would also block a ring's head. |
| | A file for each buffer, passed at first use | Clients need a cache and a record to forget by. A sink that stops reading would hold 128 of the agent's descriptors. |
| Inputs belong to the program, not the process | To the process | A frame is gathered from the network before it is known which lane will be free. |
| Turns wait in the agent, by their end | In the process's socket | A turn behind one that overruns can still go to another lane, and none starts after its time. |
| A second overdue counts as dead | Close its socket | A spinner never notices that. This way a stage that was only paused is ready again by answering. |
| Links named for the nodes, made by the agent | Made by `up`; or clients read `cluster.json` | A device added through the API gets its link too, and C needs no JSON. |
| Connect through `/proc/self/fd` of an `O_PATH` descriptor | `chdir`, or a short folder | It works at any length of path, and in any thread. |

These were chosen by argument; only the chosen ones were built.

## What a program could still have done to the agent

Each of these came up after "share no lock" seemed to be met.

- **Punch holes in its output.** The agent's page fault then waits in the kernel. `F_SEAL_FUTURE_WRITE` forbids that.
- **Hold the file's lock while the agent seals it.** The first draft sealed on `ready`. Adding a seal takes the inode's lock, which
  a large `fallocate` holds. Now the client seals, and the agent only reads the seals, which takes no lock.
- **Touch all its memory and die.** Closing a file of 512 MiB took 200 ms. Another thread unmaps and closes. That thread at first
  inherited the carrier's real-time priority, and as a static it was destroyed before the last arena; libFuzzer's exit showed that.
- **Attach in a loop.** One connection is accepted in a millisecond. A record that was not asked for ends the connection, so
  there is no flood of records either.

Not solved: whoever may use the socket may take any free name, and a process of the agent's own user can read the agent's memory.
Both are the operating system's boundary, and the page says so.

## The hand-over

`bench/real_programs_handover.cpp`, with turns 1 ms apart, so that both sides sleep between them. Medians in µs of three runs of
1,000, from C at 60 kB, on a 32-core virtual machine with a load of about 40.

| Priorities and places | Median |
|---|---|
| Both ordinary, anywhere | 49; 33; 54 |
| The agent real-time, as it is in the product | 36; 39; 45 |
| Both real-time, anywhere | 109; 149; 131 |
| Both real-time, on two fixed cores | 117; 100; 103 |
| Both real-time, on one core | 31; 32; 28 |

The size makes no difference, and the language little: minutes earlier, with 69% of the cores busy and ordinary priorities, C took 201
and 203 at 60 kB and 4 MB, and Python 210 and 169. The software's share is about 30 µs. The rest is waking a virtual core, twice.

**Wrong guess:** that a full machine would be the slow case. Its median is the better one, as the stage then runs on the agent's own
core, which is awake. Its tail is far worse.

**Not built:** letting the agent poll for 100 µs after a hand-over would save one wake-up in this benchmark. A real stage takes longer
than that, so it would cost a real-time thread 100 µs for each call and gain nothing else.

## What the benchmark taught

- At an ordinary priority, on a machine that was 98% busy, 30 of the 105 missing results of 40 chains in 20 s were `overran`, with a
  stage that only hashes. In a run of 5 s with `chrt -f 10`, none of 8 were. So the page advises it, and the benchmark uses it over UDP too.
- Periods are counted from the clock and not from the sink's log, or a sink that heard nothing would score 100%.
- Profiles come from the agents' own measurements and not from `cyclictest`, since a link's jitter here includes sealing, sending and
  the other chains on the same thread.
