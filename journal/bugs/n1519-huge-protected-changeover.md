# N1519: a huge protected changeover held up repairs

**Found by.** An independent tester, which is a model.

**How it showed.** One atomic changeover added 4,500 protected chains to a plant with a hyperperiod of 2.5 s. A chain outside it whose node failed meanwhile was out for 3 to 4.5 s.

**Cause.** The leader and then each controller book a changeover in one log entry. Its limit counted chains, but the work grows with the slots that are written. A quick chain repeats 250 times on a link that a slow one uses too, and a fallback once more for each part that it covers.

**Fix.** The controller that has planned an atomic changeover counts the slots that it would book, and those that it would free. Above 25 million it answers 413, and says into how many parts to cut it. A dry run says the same.

**Test.** `Weight.N1519…` tests the count, which is new, so it could not be run before. The tester's script showed 2.9 s without the fix, and now gets the refusal.

**Measured** with that script on a busy machine: its changeover has 53 million slots, and one with 38 million held a repair up for 1.4 s. With a hyperperiod of 100 ms it has 3 million, and 9,900 unprotected chains on the slow plant have 10 million.

**Options.** The profile has no single hot spot. By its shares, a cheaper reserve would halve the time, and a plant twice as large would need the limit again.

**Cost.** Release 0.5.0 took such a changeover. It now has to be sent in parts, or not as an atomic one.
