# N1710, open: `retire --at` exits with 0 before the camera has confirmed

**Found by** an independent tester, which is a model. The chain then drives its PLC past that time. `await_sources` leaves timed retires out. Nothing has been tried.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.
