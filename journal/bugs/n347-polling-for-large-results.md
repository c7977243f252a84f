# N347: a sink that polled for large results was still starved

**Found by** an independent tester that is a model. It is the rest of N261, and release 0.3.0 has it too.

**How it showed.** A display asked twice a second for all results that had come, each of 9 MB. It got 7 of 78 in time.

**Cause.** Only 16 MiB could wait in the socket, so above 8 MiB that was one result. The call that answers it returns before the next is sent.

**Fix.** The socket holds the 64 MiB by which the manual lets a sink fall behind.

**Test.** `Attached.SoItDoesIfTheyAreLarge` in `attachment_test`.

**Cost.** A sink that has stopped reading holds up to 48 MiB more of shared memory.
