# N113: `profile` read `latencyMs` as microseconds

**Found by** an independent tester that is a model, on 0.3.0. The profile bounded a thousandth of the real jitter.

**Cause.** The heading was put in lower case before it was split into words.

**Fix.** Measurements use the splitter of the sheets, which knows capitals. A heading that may name a unit and cannot be split, such as `latencyms`,
or that names two, is refused unless `--unit` is given.

**Test.** `AUnitInTheHeadingIsReadOrRefused` in `tests/measured/delays_test.cpp`.

**Wrong at first.** That splitter alone reads `mS` and `MilliSeconds` as seconds, and the s of `Camera's delay` too.
