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
