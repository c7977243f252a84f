# N1706: the second of two lost pictures was told to nobody

**Found by** an independent tester, which is a model. The network dropped pictures 6 and 8, and the sink heard of one loss.

**Cause.** The source forgot the last id whenever it discarded pictures.

**Fix.** It keeps the id of every picture that it takes from the stream.

**Test.** `test_n1706_*` in `tests/devices/test_gige_source.py` failed before the fix.

The picture after each loss is spent on telling it. The tester's script expects picture 9, so it now ends with no verdict, having heard `failed` twice.
