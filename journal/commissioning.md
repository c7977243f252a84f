# Commissioning: exporting the settings, checking them, and the bed

**The problem.** The proof across [passive switches](../docs/switches.md) assumes pinned paths, strict priority and a known queue. Nothing told an engineer what to set,
or whether it had been set. [The manual](../docs/switch-setup.md) has the result.

## Pinning ways

The kernel that runs our tests has no VLANs, so the bed needed another means. All three are exported.

| Means | Tried | Cost |
|---|---|---|
| A MAC address for each card and tree, with static entries | In the tests | Other traffic keeps to one tree, so it has no way around a cut. |
| Static routes | In the tests | One route for each tree's subnet halves the entries on the pilot's `sw-2`, from 14 to 7. |
| VLANs | Once, on Debian's kernel 6.1 under qemu: pinning, trust, a cut and a swapped cable, with no flood | No test in CI covers it. |

Turning flooding off on the spare trunk ends the loop only while the cables are right. With two trunks swapped, each cable has one end that floods, and broadcasts could circle.
So a spare trunk also drops whatever comes in for an address that is not pinned.

Addresses are stated in the plant. Deriving them from a link's index was the first idea, but a cluster whose plant was edited has other indexes than its file.

## Checking from the hosts alone

| Option | Why, or why not |
|---|---|
| Ask the switches, by SNMP or LLDP | That tells what they are set to, and not what they do. Not built. |
| Let the agents do it | A network is commissioned before there is a cluster, and an agent should have no code that floods. Not built. |
| **One command on each host, led from a controller's machine** | The existing certificates decide who may order a flood. |

- **A queue's size** is the wait of the packets that come right after a loss, less the quickest packet's, times the link's speed. That needs no common clock. Queues of 128,000 bytes
  read as 131,900 to 134,600, and one of 64,000 as 69,000.
- **A swapped cable** is found by playing each single mistake against the pattern of silent ways. We expected one answer. With swaps between different switches allowed, a plain cut
  had three, and a swap had two, since swapping the far ends gives the same network. Those are now tried only when nothing simpler fits.
- **Arriving does not show the path.** A wrong entry can lead round the other side of a ring. Only a flood shows that, since the way does not feel it.
- **A speed needs the round's real length.** Busy hosts begin a round at different times, and dividing by its planned length once made a port of 100 Mbit/s a faulty one of 127. The leader now times the round.
- A swapped host's cable also made two innocent switches look as if they cleared the mark. So nothing else is judged while any way is silent.

## The bed

`tests/networks/bed` lays cables between network namespaces, and runs the exported scripts. It has no settings of its own for the plant's ports, so every test on it also tests the export.
Most links have 100 Mbit/s there, so that one core can overload them. The tests assert drops and states, and no times.

It needs root. In a user namespace the kernel refuses the rules that change a packet's mark, and both trust and hosted devices need those.

## The rules in 0.7.0

On a routed switch it adds an unused interface `hmidle`, which lets the routes outlast a port that is set down. A device that ignores ARP from the switch's own address, as Linux does with `rp_filter` and no route there, still needs the script run again after that.
You can run the script again beside running chains, as you must on every host when [the plant has grown](../docs/operations.md#adding-a-server). With `--pin routes`, a switch loses the single routes in the plant's subnets that it no longer needs.
The script removes nothing else, so reboot a machine whose addresses or trees have changed.

### What the check prints, and how it finds it

On a ring of Linux bridges with links of 100 Mbit/s, where one queue has half of its 128,000 bytes, it prints:

```
NODE     LINK        MBIT/S   QUEUE BYTES   RESERVED PACKETS LOST
sw-1     r1          104      131871        0.0%
sw-1     r3          104      134641        0.0%
sw-3     r2          102      69009         -
...
Not checked: sw-1's port of link to-cam-2 leads to a hosted device, which is never flooded.
FAULT: sw-3's port of link r2 has too small a queue for reserved packets: it holds about 69009 of the 128000 bytes that the plant declares.
Tried 16 ways and flooded 12 ports: 1 fault.
```

With two cables in each other's ports:

```
FAULT: 6 of 16 ways are silent, exactly as if cables r1 and r3 are swapped at sw-1.
```

It exits with 1 if it finds a fault.

| It finds | How |
|---|---|
| A cut or swapped cable, a dead switch, a missing entry or address | One small packet takes each way, and each hosted device is pinged by its hosts. It then looks for the one mistake that would silence just those ways. |
| A port that clears a mark, sets a wrong one for its hosted device, or has too small an MTU | The receivers see the marks, and a few packets have the full size. With two classes, each device is also asked for a TCP connection to its port 9, since that answer shows its class. |
| A cable that loses some of its packets | If a packet needed a second try, or a flood found a fault, 100 packets take each of several ways across each port. It names the link that the lossy ways share. |
| With `--flood`: too small a queue, or a link of another speed | Each class of reserved packets overloads one port. The wait of those that find the queue full tells its size, to within a tenth. A switch's port must pass what can be booked on it, to within 4%, and a host's card 60% of its speed. |
| With `--flood`: a missing or weighted priority | Each class crosses the port beside a flood of the next lower class, and must get through. |
| With `--flood`: a way that arrives, but by other links | Up to 18 of the ways that should cross the port carry the flood, and each must feel it. |
