# K8, K10, K39 and their kin: a camera that was out of touch went on with what it had last heard

**In 0.5.0.** K9, K10, K15 and K39 are stated limits now. With [orders](../orders.md), the status names a camera that has not heard, and no command says that it is done. The rest of this page tells of 0.4.0.

**Found by** the simulation and the runs with real faults.

**How it showed.** A camera's agent lost the controllers just as something was decided. It made a timed change that had been cancelled (K8), kept a replaced spec (K10), starved a join (K39), sent beside
its successor (K15), or stayed with a spec that had been taken back (K7). A sink that was out of touch told nothing of a first trial's lost frames (K13).

**Cause.** Only a controller could tell an agent of an instant. [The argument](k8-to-k47-open-in-frames.md) that nothing can be done looked only at that one connection. But frames that reach
a sink have a working path, and any agent on it may have heard.

**Fix.** An agent that no controller serves asks its neighbours on each attached grant's path, every 50 ms. One that knows a later ledger answers with that grant's instants, or says that it is gone
(`agent/hearsay.h`). It needs feature version 3.

**Tests.** `Hearsay` in `agent_test`, five of whose cases were marked as expected to fail, and `tests/e2e/test_out_of_touch.py`.

**What failed.**

- A new camera that followed its neighbours began beside the old one, which stops only when the new one has reported. It now waits for a controller.
- A grant that was gone was at first removed. Its sink then forgot the frames of a trial whose duty it had yet to hear of, which the simulation found (seed 249 with `--with attached`). Now only its sources stop.

**Cost.** A record of about 20 bytes for each attached grant and link, 20 times a second, while an agent has no controller. A camera that missed a timed put altogether now stops at the instant and has nothing
to run until its agent is back. It used to give the old spec's results.

**What is left.**

- An agent notices a silent controller only after about 0.3 s, and then hears that much late. It learns of no new grant, nor of a move to another phase before the old grant has gone (K16).
  So K10, K15 and K39 still show for that long. `OpenOutages` in `agent_test` has a test of each, which is expected to fail.
- If no agent on the path hears before the instant, the change is made (K9). That takes a retire within the news' own time of the instant, or controllers that all stop between a cancel's commit and its news.
  No system can prevent it: those agents have seen just what they see when the change stands and the controllers are away, and then they must switch. As soon as one of them has heard, no such result passes it.
