# N2036, open: an added copy protects only after about a second

**Found by** an independent tester, which is a model.

**How it showed.** The host lost power 0.3 s after the commit, and the state began anew. The sink was told.

**Cause.** By reading: the host is still a witness until its old grant has drained.

No fix has been tried, and it has no marked test.
