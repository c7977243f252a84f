# N1110 and N1111: what is open between a device's hosts

[Stints](../stints.md) have since mended N1111 for attached chains, and [the hosts' pact](n1110-two-hosts-serve-one-device.md) has mended N1110. The last row, of a simulated chain, no longer shows: about 500 scripted drains, with several periods, deadlines, phases and stalls of either host, counted no cycle as missed. So it has no marked test. The seeds are of `--passive`, and mean other runs after any change of the product.

**N1110.** In seed 120002037 with attached chains, a host went deaf to all controllers and agents. Its chain had both devices and its stage there, so it ran on beside the repair, and through a later change of the spec.
A host could stop when it is so alone. But it cannot tell that from the loss of all the others, which a chain is promised to outlive.

**N1111** has several causes:

| Seeds | What happens |
|---|---|
| 120002008, 120002056, 120002245 | A chain that has never run has no duty, so no host is bound to tell its sink of missing frames. |
| 120002005 | A drain moves both versions of an armed change to another host, at different instants. That host tells of the old version's cycles meanwhile. |
| 120000315 | The old host counted a repair's first frames as missed. N1104 mends the usual case, but seed 120003185 had the same symptom after it. |
| 120001231 | In a simulated chain's drain, the old host counts a last frame as lost that the new host has had. |
