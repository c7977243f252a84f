# Changing a device's host

**The problem.** A migration runs the old and the new grant side by side. In one agent they share the camera's turn and the sink's words. On two hosts they cannot.
In seed 91 a drain had both hosts trigger the camera in every period for half a second. In the pilot, a repair that was withdrawn made a spare host tell the PLC of 93 misses, while the other told it the results.
The simulation had judged each host alone, and so saw neither.

| Option | Verdict |
|---|---|
| Never change a host except after a failure | A host could not be drained. |
| Let the two hosts agree directly | A new protocol between agents that may have no way to each other. |
| Work the instant out in the agents, from the old grant's end | The new host does not get the old grant. |
| **Give the grants terms, as in a change** | Chosen (`ledger/host_handover.h`). Agents already keep to terms and confirm them. |

The new grant is held until it is ready. The ledger then names an instant, at which the old one ends and the new one begins, and the duty passes there.
**The cost:** the new grant's programs cannot be tried before they have the frames. The status names them as untested meanwhile.

A repair does not wait, and the old grant is freed as soon as the new one runs. A host tells a sink of missing frames only from its own instant, its duty or its first frame on.

**What I got wrong.**

- The new grant lost its instant when the old one was freed. If its first result had yet to come, its host told the sink of the earlier cycles as lost.
- The new duty kept the old one's phase. A frame of an earlier phase then fell into the old host's last period.

## What is open

| Bug | What happens | What would mend it |
|---|---|---|
| N890 | The last result through the old host can take longer than the first through the new one. The two programs of the sink then get them out of order. | The new host would hold its first results until the old grant's last is due. It does not know that time. |
| N891 | Until a repair runs, or after an interruption, the old host goes on if it is alive. The camera can be triggered twice, and the sink can hear a cause on one host and the result on the other. | The repair would wait for the old host to confirm, whenever that is still heard. |

Since [N1104](bugs/n1104-misses-after-results.md), the old host says no more of the repair's cycles once the ledger knows that it runs.
I also thought of passing the duty as soon as the repair is granted. But after a false alarm the new host would then tell of misses for as long as it loads, beside the old host's results.

[Stints](stints.md) have since mended both.
