# N1565: the OPC UA sink gave its password to an untrusted server

**Found by** an independent tester, which is a model. A server with an unrelated certificate left one field of its OpenSecureChannel answer empty, and got the password and 37 writes.

**Cause.** open62541 checks a certificate only if that answer has one, but takes its keys from the unauthenticated list of endpoints.

**Fix.** The sink asks for the endpoints itself, takes only an encrypted one whose certificate equals that of `--trust`, and gives the library that one. The library then encrypts to no other key, also when it connects again.

**Test.** `test_n1565_*` in `tests/devices/test_opcua_sink.py` failed before the fix.

**Not chosen.** Wrapping each security policy's `newContext` would see every key, but an endpoint that claims encryption with the policy `None` would pass it.

**Cost.** An authority's certificate as `--trust` used to admit every server that it had signed. The manual never offered that, and it is refused now.
