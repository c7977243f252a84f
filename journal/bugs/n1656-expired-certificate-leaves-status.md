# N1656: `status` stopped naming a certificate once it had locked its agent out

**Found by** an independent tester, which is a model.

**How it showed.** After the controllers restarted, `status` only advised to start what was not running.

**Cause.** It knew only the certificates of open connections.

**Fix.** A process remembers for a minute each certificate that its own authority has signed and that failed only for its date. It counts as in use unless its key is revoked or another of its name is connected.

**Test.** `test_certificates.test_n1656_*`.

**Left.** An agent that is restarted with an expired certificate never dials. It says why itself.
