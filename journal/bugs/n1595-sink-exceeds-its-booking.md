# N1595, open: the OPC UA sink sends more reserved traffic than is booked

**Found by** an independent tester, which is a model. For a hosted PLC, 16 kbit/s were booked. The sink sent 54, and 27 came back with no booking.

**Cause.** A grant books the result's bytes, in one direction. OPC UA takes three requests and their answers for each.

**What it needs.** A stretch must be booked in both directions, with a size that the plant states for the device's protocol. The sink cannot mend it, since each of its requests prevents a wrong verdict.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.
