# N1649: stalled readers locked the admin out

**Found by** an independent tester, which is a model.

**How it showed.** Reads that announced a body of two bytes and stalled made every cordon, backup, cancel and scrape get 429, also after their token was revoked.

**Cause.** A call took its places at its head, from budgets that all tokens shared. Its token was looked at again only when the body was whole.

**Fix.** Until its body has come, a call holds only the memory for a large one. Tokens that only read have their own places. A revoked token's large body gets 401 within half a second, and its long list is broken off.

**Tests.** `Readers.N1649…` in `api_test`.

**Cost.** Large calls in progress can hold twice as much memory.
