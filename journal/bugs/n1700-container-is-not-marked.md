# N1700: a sink in a container was not marked

**Found by** an independent tester, which is a model.

**How it showed.** None of 50 verdicts reached the PLC as reserved packets.

**Cause.** The host marked only in the hook `output`, which forwarded packets do not pass.

**Fix.** It marks in `postrouting`, after the translation of addresses, whatever has one of its own addresses. A stranger's packet that it merely forwards stays unmarked.

**Test.** `test_switch_setup.test_n1700_*`.
