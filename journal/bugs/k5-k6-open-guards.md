# K5: a flood by whoever can read a link

**Found by** reading; the manual says so. No fix was tried.

Whoever can read a link can copy the mark by which the kernel tells real frames from a flood. A socket filter cannot check a seal, and a mark that changes is copied as
quickly. `PassAFloodWhoseSenderHasCopiedTheMark` in `tests/agent_host/payload_socket_test.cpp` is marked as expected to fail.
