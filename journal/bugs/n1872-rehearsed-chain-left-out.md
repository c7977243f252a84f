# N1872: a timed changeover left out a chain that was rehearsing its spec

**Found by.** An independent tester, which is a model.

**How it showed.** A chain was put on its next spec, the changeover for both lines was set, and the chain was put back. At the time only the other line switched, and the change said `committed`. That is [N1524](n1524-rehearsal-left-timed-change.md) with two steps swapped.

**Cause.** A timed put of a chain's present spec was met already, and so took no part in the change. The same held for a timed retire of a chain that had been retired early.

**Fix.** The change notes those chains. When a put alters one, the ledger sets its former spec for that time, on copies of its former grants, or sets its retire. A put that needs those very slots is refused.

**Options.** Making each such chain a member at once would give every chain of a timed file new grants, and refuse a second timed file for another hour that alters other chains.

**Test.** `Rehearsed.N1872…` and `Changes.N1872…`. Three of the four failed without the fix. The fourth shows that a chain which nobody touches keeps its revision.

**Cost.** A new stored field, from feature version 5 on. A quick mend to an unchanged chain of a timed file is now undone at that time, as it always was for the file's other chains. Its status says so in `next`.

**A request in which every chain is as it asks** at first set no change, so nothing noted its chains. It now opens one with no members, which is listed, can be cancelled, and is committed at its time. A change is named by a revision,
so one of its chains gets its status again under a new one. Sent again, the request finds that change. One that repeats a timed change and adds such chains supersedes it. At first it only widened it, and the search of sequences then found an answer that named the wrong change. `Changes.N1872ATimedRequestFor…` and the two tests after it show this.

**By design,** a chain that is given another timed change for an earlier time keeps that spec, since that is the later wish.
