# Beats go by postcard

## The problem

With one of three controllers down, one follower reads and answers 150,000 beats a second from 15,000 agents. That took 3.9 to 4.7 cores, and the aim is 1.5, or 10 µs for each.
A beat on a TLS stream costs 28 to 33 µs, of which [the kernel alone takes 19](the-judge-rests.md#what-stands-in-the-way).

## Options

| Option | Why or why not |
|---|---|
| Fewer beats at rest | Nothing less than a third would do. But three missed beats are how an agent leaves a dead controller, and the two seconds have 80 ms to spare. The judge also dates a death by the last beat. |
| Beats only to whoever needs them | The other controllers get one in seven already, so that no lease rests on a relay. |
| Datagrams that may be lost, which the cores know of | A first sketch. One lost beat would have left `Session` waiting for ever on a controller that is not its own, and each rule with 150 or 200 ms in it would have needed a new look. |
| **Datagrams as a cheaper way for the same ordered frames** | Chosen. No core has changed. A loss is a delay of 30 ms, about what TCP takes to mend one. |

## What each step gains

The follower's `agents` threads, with 3,932 light agents and one controller down. One run each, on a busy machine.

| | Cores |
|---|---|
| Streams, on five threads | 1.13 |
| Postcards, each with its own wake-up | 0.76 |
| They gather for 0.5 ms, on two threads | 0.46; 0.64; 0.65 |
| A controller with a single core: streams | 0.63 |
| The same with postcards | 0.40 |

A thread that is busy anyway pays for fewer wake-ups, on streams too. So the gain is smaller on a starved controller than on an idle one.

| Cores, with 15,000 agents on an idle machine, in turn | Aim | Streams | Postcards |
|---|---|---|---|
| The follower's `agents` threads | | 3.70; 3.40 | 1.61; 1.66; 1.71 |
| Its `controller` thread | 0.05 | 0.11; 0.09 | 0.08; 0.08; 0.10 |
| All of it | 1.5 | 3.8; 3.5 | 1.7; 1.8; 1.8 |
| The leader's `agents` threads | | 0.97; 0.89 | 0.55; 0.54; 0.56 |

A third run with streams [never got all agents in](restart.md#15000-agents-again). **Both aims are still missed.** With the later rules for [a slow network](a-slow-network.md), it was 1.9; 2.0; 1.7 cores in all, and 0.09; 0.12; 0.07 on `controller`. Old and new were not run in turn.

## A loop that we built ourselves

An agent goes back to its stream when a reply is late, and streams cost more. So lateness could keep itself up, and we meant postcards to be read first.
They were not: the timer that looks at them stood in the kernel's list behind thousands of ready sockets. In one of the first three full runs, a follower with three threads stayed at 2.96 cores and 579,000 TCP packets a second, 10 s after it had taken over all agents.
The letterbox is now also looked at between the loop's turns ([N2681](bugs/n2681-postcards-behind-streams.md)). The same loop came back [on a slow network](a-slow-network.md).

## What stands in the way

The profile is flat. Of the threads' time, 28% is `sendmmsg`, which on loopback includes the arrival at the agent. 15% is waking, 4% `recvmmsg`, and about 7% the cipher. No function of ours has over 2.5%.
Gathering for 1 ms would save about 0.07 cores, by estimate, and would loosen the agents' clocks. It was not tried.

The thread that applies the log spends a quarter of its time on beats, mostly in cache misses for each agent's entry. Most of the rest is the sinks' counts.

## An idle agent

On a hosted campus of 50 servers with no chain, a whole agent took 1.5 to 1.8% of a core, and its carrier and programs 0.2%. It ticks 100 times a second, and sends five keep-alives at each tick. Beats are 13 packets a second beside those 500.
A tick thus costs 160 µs. The kernel has 41% of that, for the wake-up and the six system calls. No function of ours has over 3.6%, and those at the top only touch cold memory.
So we found nothing needless to cut. A slower tick would be cheaper, but the 44 ms in which a failure is found are four ticks. With 15 chains for each server it sent 2,600 packets a second, and took 3.8%.

## The rules in 0.7.0

A **postcard** is a short frame of a connection that goes as a UDP datagram to the same port, with a reply. Only a lone beat and a lone answer go so.

- **Keys.** Both ends derive the key from the TLS session and the cluster's secret. The cipher is ChaCha20-Poly1305. Each number is taken once, and a revoked certificate's postcards are not taken at all.
- **Order.** Each postcard says how many frames its sender has put on the stream, and counts only if just so many have been read. So an answer still tells an agent that it has all earlier news.
- **Loss.** A question is repeated once if [its reply is overdue](a-slow-network.md#the-rules-in-070). It goes on the stream if that fails too, if it did not count, or if it would be overtaken. So a beat may come twice in a row, and the simulation does that to one in a hundred.
- **Trust.** Beats go by postcard from the first reply on. While none comes they go on the stream, and empty postcards try the way ever more seldom, at last every 5 s.
- **Threads.** Each of a controller's `agents` threads has a socket on that port, its *letterbox*. The controller's greeting gives the number, and the kernel steers by it. Release 0.6.0 greets with 0 and gets no postcards.
- **Crowds.** Above 10,000 a second, a letterbox is read every 0.5 ms.
