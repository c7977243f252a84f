# N1653: a used key took another request for a retry

**Found by** two independent testers, which are models.

**How it showed.** With another `successor`, `grants` or `message`, the request got 200 and not `key_reused`, and was not made.

**Cause.** The request's canonical form left those fields out.

**Fix.** From feature version 5 a key is stored with a hash that has them too. If that gives `key_reused`, the controller tries the earlier form, since the key may be older.

**Test.** `test_retries.test_n1653…`. `test_planned_stop` retries a key of an earlier release.

**Not chosen.** Adding the fields to the form only where they are given would refuse the honest retry of each stored request that had a message.

**Cost.** A request with a reused key, or an old one, is planned twice.
