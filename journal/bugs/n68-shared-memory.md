# N68: admitted chains ran out of shared memory

An independent tester that is a model found it. Chains with a large `out_bytes` lost up to half their frames as `too_large`, for results of 2 kB.

**Cause.** A process had 512 MiB for outputs, cut in powers of two that never changed size. An output kept its whole room for as long as the agent
held it, and a large batch did not fit at all. Inputs had the same limit.

**Fix.** Rooms are cut by pages, and join again when they are free. Frames that wait may use only the lower half, and otherwise lie in the agent's own
memory. A stage that says that it maps the whole files gets 4 GiB of each, which is twice the largest batch. A program that was built with 0.3.0's SDK
gets a batch that exceeds 512 MiB in parts.

**Test.** `LargeRooms` in `attachment_test`.

**Cost.** A stage spans 8 GiB of addresses, of which only the touched pages take memory. The attach record's `details` has a new value, which older
agents take as 1. A frame beyond the lower half is copied once more.
