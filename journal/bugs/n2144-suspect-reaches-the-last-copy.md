# N2144: a suspect's frames reached a model's last copy

**Found by** an independent tester, which is a model, in two ways. Both times a sound chain was revoked.

- Frames hung both processes of one copy. For a moment after the first was given up, the second still counted as ready. The suspect was then repaired onto the other copy.
- A slow, protected chain crashed one of three copies. Its fallback became its grant, and it got a new fallback on the third.

**Cause.** A copy counted as left though the suspect's frames were on their way to it.

**Fix.** A copy on which the suspect has a grant or a fallback is not among those that are left (`copies_to_bar` in `health/judge_deaths.cpp`).

**Tests.** `ACopyOnWhichTheSuspectStillRunsIsNotLeftToTheOthers` and the next in `tests/health/deaths_test.cpp`.

**Cost.** For 30 s after a crash by chance, a chain gets no new fallback on the only copy that it does not use yet, and is not drained to it, if other chains need that copy.
