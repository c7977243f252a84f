# The cost of an agent's tick

The aim was half of the released version's processor time. It was missed: we use more than that version did.

## The roofline

`bench/tick_floor.cpp` runs 524 processes in the steelworks' shape that only wake every 10 ms and exchange one datagram with each
neighbour. On our 32-core virtual machine, with other work on it, waking alone takes 1.3 to 1.8 cores, and with the datagrams 3.5 to 4.3.
The released agents take 6.6 to 7.8. So half of that is at or below the floor, with no frame carried and nothing checked.

The rest is flat: no function has 3%. Each is slow because it is the first touch of its page since 500 other processes ran.

## What was tried

Clusters ran side by side where a ratio is given, since runs in turn differ by a fifth on this machine.

| Change | Effect | Kept |
|---|---|---|
| In the floor: `sendmmsg`; connected sockets; no fragment ids | within 5%, either way | no |
| In the floor: ticks aligned to 1 or 2 phases | 10 to 15% less | no |
| In the agent: aligned to 1 phase; to 3 | 5% less; nothing. One phase makes every hop take a whole tick. | no |
| Huge pages for the heap | 5% less, for 3 MB more in each agent | no |
| Huge pages for the program's code | 11% more | no |
| Heartbeats to one controller, which [relays them](heartbeats-by-relay.md) | Two of three sends gone. Not measured apart from the sealing, which came at the same time. | yes |
| Links within a process rest until a fault is simulated, and no second `epoll_wait` after a timeout | 7 to 11% less on an idle site | yes |

Sealing each datagram for its pair of agents came in meanwhile. Through OpenSSL's EVP layer it is about 14% of an agent's time, where
the shared SipHash had been about 4%. Most of that is cold code that looks parameters up by name, not the cipher. A library with a
one-call AEAD should win most of it back; I did not try.

## What would reach half

Only fewer ticks.

- **A tick of 20 ms for unprotected work** halves everything. But a silence of 44 ms is then two lost keep-alives, which at 1% loss is a false
  alarm on each link every 200 s, and each hop holds a frame 5 ms longer.
- **Slow keep-alives on links without a grant** would make the idle figure small, and nothing else. Spare nodes would be found dead late,
  so the repair of a rack's chains would put them on that rack's idle nodes.
- **Shared memory between agents on one machine** helps only the benchmark.

Each trades outages for processor time that no plant pays: there an agent has a machine to itself, and uses one or two percent of a core.
