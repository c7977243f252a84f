# N2146: slow frames starved a chain whose camera skips periods

**Found by** an independent tester, which is a model.

**It showed** when one camera's frames took 0.35 s each, and another had a picture once a second. That one lost 20 of 20.

**Cause.** A hold needs a chain that it helps, and lapsed three periods after that chain's last frame. So it began after each lost picture, and ended before the next.

**Fix.** A skipped period renews it, for 10 s after the last picture (`carrier/slow_frames.cpp`).

**Test.** `SlowFramesAreWithheldForACameraThatSkipsMostPeriods…` in `tests/agent/shared_process_test.cpp`.

**Cost.** Beside a line that has stopped, a mended camera waits up to 10 s longer. Pictures that lie further apart than that are still not protected.
