# N1727: the retry of a drain got `key_reused`

**Found by** an independent tester, which is a model.

**Cause.** The request was known by the indexes of its parts, and a link that gets another end gets another index.

**Fix.** The [form of feature version 5](n1653-keys-and-details.md) has their names.

**Test.** `test_retries.test_n1727…`.
