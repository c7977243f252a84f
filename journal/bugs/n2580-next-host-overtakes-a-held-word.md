# N2580: a PLC's next host overtook the former one's last word

**Found by** a tester's record of real programs, with `deliver_at_us` and a false alarm. The early word is N2582. No release had `deliver_at_us`.

**How it showed.** The PLC's second host told `no_grant` for one cycle, 49 ms before its time. The first host told its held result of the cycle before 2 ms later.

**Cause.** A host could tell a word up to 44 ms after its stint's window, so that a short stall would cost none. But the next host began 1.5 ms after that window.
A held word is due just as the window ends, and this agent was 3 ms late. The hold only makes that likely: by reading, a host that gives up on a missing frame at its window's end has the same gap, and so has one that stalls there.
The early word had two more causes. The ledger gave no time for the hold to a host whose grant had gone, and that host did not wait for a frame that was no longer due.

**Fix.** A host is late with a word only while the next one is known to wait for it. In the last 100 ms of its window it asks for that wait, as it does for [a program's backlog](../sink-leases.md), and it takes that back with its last word.
A wait now counts only once the next host has echoed it, for leases too. Without one, a word that is over 1 ms late is left out. A cause is held for as long as a result.

| Option | Verdict |
|---|---|
| No grace at all | Safe, but each drain would lose a held result to a lag of 1 ms. |
| The next host always waits 44 ms, unless it hears that the former one is done | A host of 0.6.0 would not say so, and chains with short deadlines would miss in a drain. |
| A host asks before its own window has begun | After a false alarm each of the two would wait for the other. |

**Tests.** `HeldWords.*` stalls the former host as its window ends, in a drain and after a false alarm. Six of its eight cases failed before, all with a hold. `SinkLease.N2580NoWordComesAfterItsStintUnlessTheNextHostWaits` has a next host that never answers.

**What is left.** The short stint of a false alarm may leave no time to ask, so a lag of over 1 ms there leaves its cycles without a word.
The next host waits for a program that has yet to take a result, but not a cause. Such a word has a lease of 44 ms, so a program that is held up just then can still act on it late.
