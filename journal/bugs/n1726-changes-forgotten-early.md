# N1726: ended changes were forgotten early

**Found by.** An independent tester, which is a model.

**How it showed.** After 42 changes of 500 chains, 40 were listed, and the retry of the first cancel got 404.

**Cause.** The ended changes were bounded only by the 20,000 chains that they may name. A retry's answer was looked up among them.

**Fix.** The last 1,000 are kept up to 250,000 names, from feature version 5 on, and the manual states that limit. A retry whose change is forgotten gets the state that its request led to.

**Test.** `Changes.N1726…` and `Changeover.N1726…`. Both failed without the fix.

**Cost.** A snapshot can hold up to 460,000 more names.
