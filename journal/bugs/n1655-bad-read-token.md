# N1655: a bad `read-token` kept the old admin token in force

**Found by** an independent tester, which is a model.

**How it showed.** With a `read-token` of mode 644 beside it, a replaced `token` was not read.

**Cause.** The first file that was refused ended the whole reload, that of the certificates too.

**Fix.** Each of the three is read by itself. A refused file is logged as `credentials_not_reloaded`. A controller's also needs attention, as `refused_credentials`, until it is mended. At first it was only logged, so a `token` that was itself refused left the old one in force unnoticed.

**Test.** `test_revoked_tokens.test_n1655…`.
