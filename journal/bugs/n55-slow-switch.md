# N55: behind one slow switch nothing was on time, and every part was healthy

**Found by** an independent tester that is a model.

**How it showed.** Three links became 70 ms slower, and a chain crossed them four times. It stayed `running` with no frame on time.

**Cause.** Each link was judged alone against 83 ms, which allows for three crossings.

**Fix.** An agent notes when a simulated frame arrives too late for the rest of its way. If the link that brought it has been over 5 ms slower
than declared for 250 ms, beyond the hosts' stalls, it is `degraded`. It stays so for as long as it is slow, also after its chains have left.

**Test.** `Injected.LinksWhoseDelaysAddUpToTooMuchAreDegradedForAsLongAsTheyAreSlow`.

**Not chosen.** A lower limit for each link would condemn links whose chains do well, and some path would still be too long for it.

**Cost.** One comparison for each frame at each hop.
