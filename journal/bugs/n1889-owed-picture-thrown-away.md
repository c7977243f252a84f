# N1889: a stall of 0.4 s cost a triggered camera 1.1 s more

**Found by** an independent tester, which is a model. 11 more frames were `failed`, though the late picture had come.

**Cause.** After a break in the turns, the source threw the waiting pictures away without counting them as come.

**Fix.** It does that only for a camera that triggers itself.

**Test.** `test_n1889_*` in `tests/devices/test_gige_source.py` failed before the fix.
