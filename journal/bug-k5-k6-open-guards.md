# K5 and the rest of K6: two guards that stay open

**Found by** reading; the manual says both. No fix was tried for either.

**K5.** Whoever can read a link can copy the mark by which the kernel tells real frames from a flood. A socket filter cannot check a seal, and a mark that changes is copied as
quickly. `PassAFloodWhoseSenderHasCopiedTheMark` in `tests/agent_host/payload_socket_test.cpp` is marked as expected to fail.

**K6.** A revoked agent loses its session, but its neighbours keep its contact and take its frames. To them it is an agent that is cut off from the controllers, whose chains must run on.
The ledger would have to know which key registered each node, and take that contact back. `tests/known/test_open_commands.py` shows it.
