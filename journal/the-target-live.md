# The target, live

**The problem.** The campus had only been planned offline, and 15,000 agents had only been tried on a starved host. The one try of a passive campus had ended in `no_quorum`.

**Method.** Three runs each, on a 32-core AMD EPYC virtual machine that ran nothing else. Semicolons separate them. [Earlier figures](earlier-figures.md#a-campus-before-repairs-ran-in-one-pass) has the commands.
The code was that of 7a814142 and a few later commits, with the first two mends below where it says so. Later changes to the agents and the repairs are in none of these figures.
A figure in brackets is from a run in which the host withheld 548 s of processor time in 215 s. In the other runs it withheld 0.4 to 99 s.

*Light* agents have the product's connections and heartbeats, but no frames or keep-alives. So their repair times are lower bounds.

## The target

| Row | Met | Figure |
|---|---|---|
| 1,000 servers and 2,000 passive switches | Only for the controllers | 971 and 1,972, with 1,000 light agents. **It has never run with whole agents** ([N1184](bugs/n1180-n1185-the-campus.md)), or with hosted cameras. |
| 15,000 chains in any order | 99.5% | 14,934; 14,940; 14,939 of 15,003 run. With agents on the switches, 14,995; 14,987; 14,988. |
| 25 Gbit/s into one server | **No** | Not measured again. One agent [paces about 8](paced-wake-ups.md). |
| A room fails: protected chains are out for 30 ms at most | Up to one period, and **not always on passive switches** | See below. This was measured on `rooms`, with 1,327 chains, and not on the campus. |
| The rest run or are revoked in 2 s | **Not on passive switches** | 2.22; 2.20; (2.21) s. With agents on the switches, 1.32; 0.99; 1.54 s. |
| 75,000 chains and 15,000 agents with TLS | It runs | Most of its aims are missed; see below. |

| The campus | Aim | Agents on the switches | Passive |
|---|---|---|---|
| Loading it | 5 s | 1.7; 1.6; 1.7 s | **6.7; 23.8; (28.6) s** |
| p99 to `admitted`, at 200 changes a second | 10 ms | 6.1; 6.3; (5.7) ms | **18; 14; (10.3) ms** |
| The same in a changeover during which a room fails | | 607; 744; 773 ms | |

With light agents only the room's servers stop, and its switches go on. The passive campus then revoked 570; 508; (428) chains, where `schedule` revokes 419.

Before the mends the passive campus loaded in 7.7; 24.4; 22.3 s. In a profile of a load on a busy host, two thirds went to `Search::improve`, which tries other orders for a changeover that has a refusal. Why some loads take three times as long was not traced.

## The loss of a server room

| Measure | Aim | Met | Figure |
|---|---|---|---|
| Of 442 chains that ask for `zone` protection | 95% | With agents | 432; 436; 434. **Passive: 412; 407; (304), or 93% at best.** |
| Those that were in the room, with the controllers stopped | 30 ms or a period | With agents | None of 269; 270; 274 was out for longer. **Passive: 210 of 245; none of 240;** the third run did not end within its 45 s. |
| The same during a changeover | The same | Yes | None of 269; 272; 278. Passive: none of 215; 240. |
| The others that have room, p99 | 300 ms and a period | **No** | They ran after 1,313; 1,256; (1,322) ms. The longest period is 600 ms. |
| Revoked, against an offline solve | 2% more | **No** | At least 142; 96; (129) against 104. Their priorities were not looked at. |
| Two halls at 67% | 1.5 s | **No** | 2.2; 2.0; (3.7) s for 8,982 chains. 2; 0; (20) were revoked, and none offline. |
| At 90%, with the leader | 2 s | **No** | 4.1; 4.2; (9.7) s for 10,400 chains. 1,822; 1,714; (1,758) were revoked, and 1,443 offline. |
| 40 nodes of the steelworks; with batches | 110; 150 ms | | Not measured here. [Figures](../docs/figures.md#the-steelworks) has the first. |
| Healthy chains lose no cycle | None | Yes | None in a room or on the campus, where a tenth and a hundredth of the chains had frames. In the halls, only to declared jitter. |

The first two runs of the room had 16 and 51 displacements that `replay` took for false alarms (N1185). So their times and revocations are too low.
These cases share 32 cores among three controllers, 16 agent processes and the client. [The repairs alone](large-failures.md#the-result) had suggested 1.3 and 2.8 s for the halls.

## 15,000 agents

Each controller had 7 cores, and the light agents shared 11. The host's OpenSSL prefers P-384, so a handshake costs a controller about 3 ms.

| Measure | Aim | Met | Figure |
|---|---|---|---|
| All start together, until each has its table | 10 s | **No** | 18.0; 14.2; 16.7 s. With 4,000: 3.7; 4.5; 3.4 s. |
| All controllers restart as ten nodes fail | 2 s | **No** | 15.7; 19.4; 15.4 s. With 4,000: 3.6; 3.4 s. The first decision came after 2.2 s, and 1.6 s. |
| A follower falls silent as 40 nodes fail | 2 s | Yes | 0.65; 0.69; 0.67 s. No healthy chain was displaced, and no sound part called `failed`. |
| Eleven nodes fail right after a rolling restart | 2 s | Yes | 95; 83 ms. No agent was without a controller. Each restart took 16 to 24 s. |
| The follower at rest, with one of three down | 1.5 cores, 2 GiB | **Memory only** | 4.7; 4.1; 4.3 cores, and 1.4 GiB. The leader takes 1.3 cores. |
| p99 to `admitted` at 200 changes a second | 10 ms | **No** | 58; 87; 11 ms |
| Loading 75,000 chains | 5 s | **In two of six** | 6.9; 4.7; 5.2; 6.6; 5.0; 4.2 s. `replay` sends changeovers of 200 side by side, which is easier than the aim's 1,000 in turn. |
| Decisions stall for a change of the plant | 20 ms | **No** | 281; 251; 239 ms. On the passive campus, 1.05; 1.01; (0.96) s. |
| `what-if --all`; `get` | 5 s; 1 s | **No** | [35 s](many-agents.md#what-if---all), not measured again; 1.8 s with 4,000 agents |

Where a row has two runs, a third did not end within the time that it was given. The loss of the leader was not measured at this size, and neither was K2.

**The first two rows do not tell the product's limit from the rig's.** The rig needs 7 of its 11 cores for heartbeats alone, and was up to 0.5 s late during the handshakes. The agents dialled 116,000 to 134,000 times for 45,000 connections.
But K25 is the product's: with 4,000 agents the rig was 4 ms late after the restart, and the repairs still missed the two seconds.

## Was `no_quorum` the product?

In part. [The bugs' page](bugs/n1180-n1185-the-campus.md) has the causes.

| Mend | Before | After |
|---|---|---|
| The probes are chosen while the plant is taken in (N1180) | 2; 3; 2 needless elections at the start, and one at each change of the plant | None |
| Paced links count no slots when the planners' lanes are sized (N1181) | 3 s after a room had failed, 611; 612; 836 of 1,145 chains were unsettled. A controller had 0.55 GiB. | All settled after 2.2 s, with six planners and 0.8 GiB |

**Wrong guesses.** I took 28 graphs that never started for a bug of the feed. The light agents had not told every controller of their start, as whole agents do.
I also took `replay`'s count of healthy chains that were displaced for a broken promise, until I read those chains' statuses.
