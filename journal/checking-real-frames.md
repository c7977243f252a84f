# Real frames, checked from outside

State, params, the exposure time, the reasons for misses, hosted devices, the switches' set-up and shedding had been tried only by their authors.
A model that had written none of them read their promises and their code, and then used them on real processes and Linux bridges, on four cores of a busy machine.

## What held

| Trial | Result |
|---|---|
| A counter in C and Python through 522 random steps, one or two at once: killed and paused agents and programs, drains, new params, restarts of all controllers, backups and restores. Unprotected, with fallbacks and with a standby; the first two also across a passive switch. | 3,485 results. No count repeated, and no state was lost. One count was left out, for which the sink heard `late`. After the fixes, 462 more steps gave 3,077 results with no break. |
| 93 faults of a camera's and a PLC's hosts, their cables and a ring of four bridges | Each chain ran again within 2 s, and the counter went on. Drains and cuts of the management network lost nothing. |
| 32 specs with odd, oversized or malformed params and states, and pairings that cannot work | Each was kept or refused clearly. A whole number above 2^64 becomes a float. |
| Stages and a sink built on the SDK of 0.4.0, in a chain with params and state | They ran, and heard the right causes. |
| The four demos of `make demo-real` | All kept their promises. |
| Twelve cameras of 2 Gbit/s for one server, with the default `carry_mbps` | One is admitted. 3,000 of its 3,000 frames were on time in one run, and 976 of 1,000 in another. We did not find out why those 24 were late; compilers were sharing the cores at about that time. |
| Eight such cameras, with a false `carry_mbps` of 100,000, for a minute | From the highest priority down, 99.77%, 99.40%, 98.97%, 95.5% and 30% were on time, and the rest were shed. **So shedding alone does not give 99.9%.** Five misses of each chain were one stall of the machine. |

## What did not

The random faults found nothing in the state's own protocol. Most bugs came from reading the code with a plant's year in mind: a crash after months, a spare machine, a program that starts late, a second host.

| Bug | Wrong answer |
|---|---|
| [N1040](bugs/n1040-state-deleted-after-a-crash.md) | A crash after a week deleted the state. |
| [N1041](bugs/n1041-reset-not-told.md) | A sink that attached after a reset was not told of it. |
| [N1042](bugs/n1042-old-state-comes-back.md) | A machine that came back after a spare brought an old state. |
| [N1043](bugs/n1043-false-losses-after-a-pause.md) | A paused host called another host's results lost. |
| [N1044](bugs/n1044-spare-opcua-sink.md) | A spare OPC UA sink overwrote the results. |
| [N1045](bugs/n1045-camera-without-a-grant.md) | The GigE source let its camera send with no room booked. |
| [N1046](bugs/n1046-misses-without-reasons.md) | `explain --misses` was empty for a chain that had never run, and blamed a link for a host. |
| [N1047](bugs/n1047-unusable-addresses.md) | Unusable addresses were exported, and changed params were garbled. |
| [N1048](bugs/n1048-result-on-two-hosts.md) | A PLC heard one result on both of its hosts. |
| [N1049](bugs/n1049-unmarked-camera-passes.md) | `check-network` passed a switch that did not mark a camera's packets. |

`check-network` took a lossy cable for missing priorities ([N1351](bugs/n1351-lossy-cable.md)). It still takes a device that answers no pings for a cut. It does not check the MTU of a device's port.

N712 was mended and had a test already, but was still listed.

## N971

Only the last option was built. The others fell on paper.

| Option | Covers | Against |
|---|---|---|
| Sync each state to the disk before the sink is told | A loss of power, but no replacement | Every deadline would depend on a disk. |
| Sync it a little later | Nothing | An older state repeats what the sink has heard, which is worse than an empty one that is announced. |
| The stage's node offers its last state | Unprotected chains that come back to the same node | It cannot know whether a fallback has run since. Of a standby's two states, nobody knows which was heard. |
| A second keeper confirms each state first | All | One more booked round trip within every period. |
| **Copy it to the disk at an orderly stop, and delete that copy at the next start** | Updates, shutdowns and other planned boots | A loss of power still begins anew. |

A copy on the disk makes N1042 likelier, so that had to be mended with it. Our first rule for N1042 remembered one life of a chain, and began a state anew twice when a chain was retired and put again at once.

## What the features cost

Processor time for a frame in microseconds, in three runs each, with `bench/state_cost.py` and a stage in C beside its own. The params were 800 numbers.

| The chain has | Both carriers | Python stage | C stage |
|---|---|---|---|
| None of these | 1,011; 935; 1,990 | 272; 268; 257 | 82; 94; 111 |
| The time of its picture | 993; 938; 1,118 | 251; 258; 277 | 103; 89; 124 |
| 4 kB of params, which C does not parse | 1,069; 1,050; 1,210 | 434; 457; 489 | 64; 122; 112 |
| A state of 64 bytes | 1,219; 1,354; 1,200 | 287; 339; 309 | 42; 55; 47 |
| A state of 64 KiB | 1,606; 1,599; 1,501 | 326; 299; 315 | 48; 52; 42 |

The widest gap between the two SDKs was the 190 us in which Python parsed the params again for each turn. It now parses them once and copies the result: 360; 362; 353 beside a plain 301; 318; 288.

| Command | Small | Large |
|---|---|---|
| A dry run over HTTP, with params or state | 1 to 5 ms | The same with 4 kB of params |
| `explain --misses` | 14 to 46 ms | 20 to 31 ms after 3,000 misses |
| `export --switches --node` | 5 ms with 28 nodes | 173 to 281 ms with 3,172 |
| `check-network` | 0.6 s for 16 ways; 13.4 s with a flood of 12 ports | 1.6 s for 180 ways |
| `schedule` of 1,000 chains | 41 ms | 297 ms with 4 kB of params in each |
| `apply` of new params | 1.5 to 1.7 s, of which 1.1 s pass before the instant of the change | |

## Not tried

VLANs, real devices, and a real reboot under systemd. The tests delete the agent's files instead.
