# N2144: a suspect's frames reached a model's last copy

**Found by** an independent tester, which is a model, in two ways. Both times a sound chain was revoked.

- Frames hung both processes of one copy. For a moment after the first was given up, the second still counted as ready. The suspect was then repaired onto the other copy.
- A slow, protected chain crashed one of three copies. Its fallback became its grant, and it got a new fallback on the third.

**Cause.** A copy counted as left though the suspect's frames were on their way to it.

**Fix.** A copy on which the suspect has a grant or a fallback is not among those that are left, for 1.2 s or two periods after a death (`copies_to_bar` in `health/judge_deaths.cpp`).

**Tests.** `ACopyOnWhichTheSuspectStillRunsIsNotLeftToTheOthers` and the next in `tests/health/deaths_test.cpp`.

**A regression.** The rule first had no end. A second tester, also a model, crashed one process and let the other fail every frame, and the chain stayed there for good beside a sound copy.

**Cost.** After a crash by chance, a chain waits that long for the only copy that it does not use yet, if other chains need that copy.
