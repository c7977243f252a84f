# N1578: the unprivileged source's socket held less than a picture

**Found by** an independent tester, which is a model. Without CAP_NET_RAW, 60 of 61 small pictures failed.

**Cause.** Aravis's automatic size is one picture's bytes, and Linux charges each packet far more than its size. As root, Aravis takes a packet socket instead, so our tests never saw it.

**Fix.** The socket holds four pictures, and 4 MiB at least. All tests of both adapters now run them without capabilities.

**Test.** `test_n1578_*` in `tests/devices/test_gige_source.py` failed before the fix.
