# Why the site melted down on 109 machines

Five controllers, 1,000 agents on 100 machines, MTU 1,500, and four clients that send 20,000 changes a second between them. The network is
a tunnel that uses its machine's cores, and carries about 25,000 packets a second for a controller. The released version got through
with a p99 of 706 ms at the slowest client. The version of that day did not: its median was 16 s.

## The 1.3 s of earlier runs

The suspect had been the event streams. The cause was the client. The released controllers' slow second was the burst's first, at the
clients that had sent requests again, and those come in multiples of 96, the number of connections to one controller.

1. In a backlog no connection is idle, so the probe of a controller needed a TLS handshake, and looked late.
2. The client then left that controller, and closed all its connections to it.
3. The handshakes that replaced them kept both ends busy, while the queue grew.

Now the probe keeps a connection of its own, and one whose request has gone elsewhere gets 3 s to bring its answer and is used again.
A request goes to the controller that has the fewest, so a slow one gets less. These three were not measured apart.

## Five feedback loops

Each was found by mending the one before it, and each run is a single one.

| Loop | Cure | Afterwards |
|---|---|---|
| Every agent sent every heartbeat to every controller. That took 50 to 70% of each tunnel with no load at all. | An agent's own controller relays them in batches. News still goes straight to all. | Idle: 21% at the leader and 44% at followers. The burst held for 4 s. |
| A controller that was behind asked all others about all 31,700 nodes, ten times a second. | Deleted. The relay brings that evidence, and each agent tells all controllers once in each lease. | Held for 3 s. |
| A follower that lagged lost its agents, and making their tables stalled the next. | Tables are made on other threads. | Held for 7 s. |
| Agents without an offer asked all five at each beat. The tunnels dropped packets, no leader lasted, and it went on for a minute. | One question at a time on a connection, and a controller that said no is asked at every third beat. | Held for 7 s, and recovered in half the time. |
| All five gathered the sinks' counts at the same moment, every 15 s, each from all the others. | Each has its own pace. | No collapse: p99 400 ms with four watchers, and 105 ms with one. |

The last cause is inferred from the timing and from that one change; I did not trace it.

I first took the `controller` thread for the limit. It was 45 to 65% busy. The limit is the tunnel, at 65 to 90%, and one watcher of all
events takes 450 Mbit/s of it, which is about all that it has at this MTU.

## What is left

With so little room, a push is enough. In the run with a slow disk, a false alarm came 1.4 s into the burst, and the leader's heartbeats were lost
before the planned fault had been made. The p99 was 10 s, and the ledger was right afterwards. Nothing sheds load when the network
between the controllers is full: event streams, tables and replies compete with Raft as equals.

## One round trip in each commit

A follower of three had been made to wait for the leader's word on each commit, since that cost nothing on loopback. On 34 machines it
cost a round trip at two controllers of three. The median to `admitted` was 0.91 to 0.93 of etcd's put in the same minute. With the follower counting its
own disk and the leader's again, it is 0.74 to 0.84.

## The rules in 0.7.0

### Relayed reports

An agent that has lost the controllers may still have neighbours. When one of its links or ways falls silent, it reports through them with each heartbeat
whether that goes on (`agent/report_relay.h`). So a suspect link fails or recovers in time although neither end is heard, and a node whose word still arrives is not missed.

Each keep-alive says how many agents lie between its sender and a controller that answers within 15 ms. A report goes only to the nearest neighbour, through 63 agents at most, and so reaches one controller once.
That tells the others. While all controllers are late, nothing is relayed. A silence that was 2 s old when its witness lost the controllers is left out, and an agent holds at most 256 reports.

A report carries an HMAC under a key that its witness tells only the controllers (`protocol/relay_proof.h`), and counts only while the witness's own heartbeat is late. A report whose key is unknown counts for nothing.
So each controller keeps the keys in its notes, and tells the others those of the agents that have fallen silent (`health/relay_keys.h`).
