# N110: a selector dropped a backslash

**Found by** an independent tester that is a model, on 0.3.0. `retire -l 'owner!=CORP\alice'` retired the chains that it was to spare.

**Cause.** A backslash was taken for an escape before any letter.

**Fix.** It escapes only another backslash or a sign that needs it. `\\nas` can still be meant as two backslashes, so the guard against `!=` with
other capitals now also refuses a label that differs only in its backslashes.

**Test.** `KeepsABackslashThatStandsBeforeALetter` and `NoticesALabelThatItWouldSpareButForItsBackslashes` in `tests/format/selector_test.cpp`.
