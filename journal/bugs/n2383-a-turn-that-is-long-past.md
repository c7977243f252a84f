# N2383: a camera's program woke, and got a turn that was long past

**How it showed.** A hosted camera's program was paused, and the camera went to another host. When it woke, it triggered the camera for an old instance.

**Cause.** The turn was already in its socket or ring, from which the agent cannot take it back. Only a sink's words had leases.

**Fix.** No answer is of use that comes 0.1 s after `finish_by_us`, so both SDKs fail such a source's turn unseen. It needs no new field, and works with any agent.

**What is left.** A program that is held up for less can take its last turn after the next host's first. Programs with an earlier SDK get the old turn as before.

**Test.** `test_sdk.test_n2383_*`, in Python and C.
