# N2594: 15,000 agents turned each other away

**It showed** when the benchmark's 15,000 agents started together. They dialled up to two million times for 45,000 connections, and twice never all connected.

**Cause.** The benchmark now counts why connections fail. In three starts, 3,000 to 55,000 were hung up on while they opened, and 36,000 to 41,000 waited too long for the benchmark's own threads to begin their handshakes. At most 338 got no answer.
A controller hangs up on the oldest newcomer [once a quarter of its files have yet to greet](n90-out-of-descriptors.md), which was 5,000 here. Agents that share a thread greet late. Each one that was turned away dialled again, and turned away the next.

**Fix.** Nobody is turned away until three quarters of the files are in use. The packaged services have 65,536 files, so 15,000 agents could not have caused it there.

**What it gains.** With 2,152 agents on one busy core and 2,500 files for each controller, the hang-ups in the first 6 s fell from 4,597; 8,855; 2,514 to 545; 450; 560. With 15,000 they fell to 1,073; 1,835; 1,509, and the dials from 141,000; 119,000; 87,000 to 88,000; 83,000; 87,000. All had their tables after 11 to 15 s, no sooner than before. That the two million had no further cause is not shown.

**What stays.** A dial that has stood in line for 8 s is made again. That costs a controller no handshake.

**Test.** `test_n2594_*` in `tests/e2e/test_conditions.py`.
