# N1772: a retry with suggested grants got `key_reused`

**Found by** an independent tester, which is a model, in a fix that was not released yet.

**Cause.** [N1653's fix](n1653-keys-and-details.md) knew the hops by their indexes. A cable that is plugged elsewhere and back has a new one.

**Fix.** It knows them by their ids.

**Test.** `test_retries.test_n1772…`.
