# N1694: a script that was run again kept the old DSCP

**Found by** an independent tester, which is a model. After a change from 46 to 32, reserved packets missed their queue, and any PC's 46 got into it.

**Cause.** The script looked for the new mark in its filters, found that of the old keep-alives, and left them all.

**Fix.** It guesses no more, and replaces the filters at every run. A second set sorts the packets meanwhile.

**Test.** `test_n1694_*` in `tests/networks/test_switch_setup.py` failed before the fix.
