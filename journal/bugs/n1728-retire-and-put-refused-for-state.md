# N1728: a retire and a put were refused for the state that they end

**Found by.** An independent tester, which is a model.

**How it showed.** An atomic retire and put with another sink was `impossible`.

**Cause.** The check of states ignored the retire.

**Fix.** A pair is not checked against the states that it ends.

**Test.** `Evidence.N1728…`. It was seen to fail without the fix.
