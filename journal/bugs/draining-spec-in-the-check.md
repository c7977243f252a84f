# The simulation took a spec that drains for a timed one

**Found by** the simulation, as seed 384, once other changes had shifted it.

**How it showed.** An unprotected chain got a protected spec, and also had a timed change. Its old edge node failed 0.4 ms after the new spec had taken over, and
the old spec's last four frames were lost. The check held them against the new spec's `gap_us`.

**Cause.** The check judges an earlier spec by its own grants, and so allowed any loss while an exposed one drained. But on a chain with a timed change it took that spec for the upcoming one, and allowed nothing.

**Fix.** With or without a timed change, an exposed spec that drains may lose the frames that it has left, and no more. That is narrower than before on other chains, and wider on those.

**Not chosen.** The status could list the old spec's parts as `exposed` until it has drained. Their loss would not stop the chain, which is what that list means.
