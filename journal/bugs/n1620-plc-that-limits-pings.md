# N1620, open: a PLC that limits pings is called `failed`

**Found by** an independent tester, which is a model. A sound PLC answered 100 pings and then one a second. Its chain was revoked. With a milder limit its stretch is `degraded`, and new chains are refused.

**Cause.** A host trusts a device after 40 answers in a row, which a limit with a larger burst lets through. After that, its silence is the same as a dead device's for as long as the 0.9 s of a verdict.

**Thought through, and not built.**

| Idea | Why not |
|---|---|
| More answers before trust | It moves the threshold, and leaves every device unwatched for longer. |
| Distrust a device whose answers come singly | The first may come after the verdict, and a very lossy cable looks the same. |
| Ask in a second way when pings are lost | ARP needs a privilege that the agent lacks. A TCP connection to a closed port would work, but twenty a second look like a port scan, which is no safe default beside a PLC. |

**What to do.** Let the device answer 20 pings a second from each host, or none at all.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.
