# N2283: programs used up the agent's open files, and it exited

**It showed** when 270 programs attached to an agent with a hard limit of 1,024 files. It exited with "Too many open files", and a running chain was revoked.

**Cause.** A program takes four files, and nothing kept the last ones for the agent itself.

**Fix.** The programs' socket asks `net::has_room_for`, as the other listeners do. A program that is turned away is told why, and tries again.

**Test.** `Attached.ProgramsAreTurnedAway…` in `tests/attachment/attachments_test.cpp`.
