# N2281: a program's first large frame stalled the agent

**It showed** when a model that takes 25 MB was rolled out under a new name. Each rollout cost the chain a frame, and a control loop on another lane 2 to 4 cycles.

**Cause.** A program's shared memory is untouched at first, so the first copy took a page fault for every 4 KiB: 40 ms, against 2.3 ms later.

**Fix.** When a grant is installed, or a process attaches, an ordinary thread fetches the pages that its frames will fill (`turns/rooms.h`, `Arena::fetch_pages`).

**Test.** `LargeFrames.FindTheirPagesThere…` in `tests/attachment/large_frames_test.cpp`.

**Left.** A grant does not wait for its pages, so a first frame can still come before them. Linux before 5.14 fetches none.
