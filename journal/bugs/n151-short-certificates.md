# N151: a certificate of 14 days is always about to expire

**Found by** an independent tester that is a model, on 0.3.0. `status` says so from its first second.

**Cause.** The notice is 30 days, or a third of the certificate's life, and that life counts the 30 days by which it is dated back.

**Fix.** None. The manual says that a certificate is named from 30 days before it expires, and this one is. A shorter notice was tried and undone: it
warns later than the manual promises, and `test_certificates` holds the product to that.

**Test.** That test.
