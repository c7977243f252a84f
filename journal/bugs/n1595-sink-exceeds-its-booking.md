# N1595, open: the OPC UA sink sends more reserved traffic than is booked

**Found by** an independent tester, which is a model. For a hosted PLC, 16 kbit/s were booked. The sink sent 54, and 27 came back with no booking.

**Cause.** A grant books the result's bytes, in one direction. OPC UA takes three requests and their answers for each.

**What it needs.** A stretch must be booked in both directions, with a size that the plant states for the device's protocol. The sink cannot mend it, since each of its requests prevents a wrong verdict.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.

Since small results get [a quicker rate](../spare-time.md), 64 kbit/s are booked in the script's scene, and 68 are sent. That fell within the script's allowance of 20%, though nothing was mended. It now allows nothing.
