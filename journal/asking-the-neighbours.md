# A host without a controller asks its neighbours

**The problem.** [The pact](host-pact.md) binds only hosts that know of each other. A restore (N2052) or a further host (N1870) can give a device a host of which the present one has not heard. The new host's own word reached the old one only if the two were neighbours, and only if the new one had not started since.

**The rule.** While a host of attached chains has no controller, it asks the far ends of its probes every 50 ms whether it knows all hosts of its devices (`agent/host_checks.h`). Each passes that on to its controller, which answers only if a device has a host that the question lacks.
The asker then adds a host that never answers to that device. So the pact's first rule silences it until a controller has told it more.

| Option | Verdict |
|---|---|
| A lease for every only host | Its chains would stop with the controllers. |
| Every agent has every other's key | That takes a key agreement for each pair, and still misses a host that has restarted. |
| The new host's word floods the plant | It would have to go on for as long as the former host is dead, since that may return. |
| Fall silent when a neighbour knows a later plant or epoch | A host that is merely slow to reconnect would stop its chains at each restore. |
| **The host that is in doubt asks** | It needs nothing of the new host, costs nothing while all have controllers, and silences only devices that do have another host. |

It replaces the notices that a restored host sent to its neighbours.

**Cost.** Two new messages, at feature version 5. Without a controller, a host sends each such neighbour up to four small datagrams every 50 ms, as ordinary traffic. An agent passes on at most 64 in that time.

**What it trusts.** A neighbour can silence a host that has no controller, as it could before.
