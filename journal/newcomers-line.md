# A newcomer's line, from the manual alone

The reader was a model that had seen no code. It read the README and `docs/`, without the internals, and set up a bottling line on loopback: a ring of three ordinary switches, two servers,
a hosted camera and PLC, and its own Python camera, detector, tracker with state and sink. The same model then rewrote the pages, so the new wording has had no second reader.

## What worked as written

A new recipe, a new model and its undo, and a drain lost no cycle. A killed server cost one cycle of 100 ms, and the tracker's count went on from 135 to 136. `explain --misses` named that cycle.
A backup restored with `up`, and a third server joined. With TLS and processes started by hand, going from three controllers to five lost none of 80 results.
It did not try systemd, the package, `check-network`, or a model beside the live one.

## Where it stumbled

| Stumble | What was done |
|---|---|
| One cut trunk would revoke the only chain of an empty ring, and `what-if` blamed room or time. A hosted device is in one tree, which stood in a table cell, without its consequence. | The page says to give each device a host on its own switch. With that, `what-if` finds a way around every trunk. |
| A mistyped recipe crashed the detector. The repair took the spec on trial to the other copy, which crashed too, and the chain was revoked. The page said only that such a recipe is taken back. | Mended as [N1130](bugs/n1130-trial-kills-the-last-copy.md). The page says to call `fail()`. |
| `replay` gave an outage of 1,200 ms for one of 100 ms. | [N1160](bugs/n1160-replay-counts-old-misses.md) |
| Four commands answered poorly. | [N1161 to N1164](bugs/n1161-first-commands.md) |
| Nothing said how to start a device's program on its second host under `up`. Two pages said that it runs "on the machine of its first switch", which an ordinary switch does not have. | A table of where each program runs. |
| Pages said that a stage cannot keep state, that ordinary switches can only be planned, and that a dead hosted device goes unnoticed. One list had two versions of a sentence run together. | Rewritten. Each feature had added its own page, and left the old denials on the others. |
| An example gave a node with a GPU four lanes. | One GPU is one lane, wherever lanes are introduced. |
| A new recipe is reported as `moved`, and took 1.1 s to switch, against "under a second". | The pages define a move, and give chains with state their extra second. |
| The simplest camera, which stamps its picture as soon as its turn comes, makes `status` say `too_old`. | The page says why, and to wait for the release. |
| Many pages began with a table or a command, or showed no output. | Those got their model, and output from a real run. The pages on devices, batches, upgrading and promises got no output. |

## The changelog

It had 9,200 words, of which more than half listed fixes in the code's own terms. Every upgrade step that still holds stays, since one can go from any release straight to 0.5.0.
Steps that 0.5.0 has overtaken are gone, and so are the older lists of fixes, which [bugs](bugs/) has. The steps of 0.5.0 are in three tables, by who must act.
