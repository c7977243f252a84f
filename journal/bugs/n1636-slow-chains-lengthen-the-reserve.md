# N1636: slow chains made the repairs of protected ones late

**Found by** an independent tester, which is a model.

**It showed** on the steelworks with 3,000 chains, mostly protected, of which one in five had a period of 2.5 s. After 40 edge nodes had failed, their chains were out for up to 6 s.

**Cause.** One slow chain makes a resource's row 20,000 slots long. Each change of its reserve then added up every other fallback there again, each with its 250 repeats.

**Fix.** Quick draws are summed in a short row, and only the slow ones in the long (`Peaks` in `model/reserve.cpp`). Nothing more is stored, and the sums are the same.

**Tests.** `tests/ledger/long_reserve_test.cpp` compares the sums with plain ones, and the time beside 200 fallbacks with that beside one. `schedule` took 5.8 s of processor time for the tester's plant and failure, where it had taken 20.8, and wrote the same ledger. Each is one run on a busy machine.
In one run of the tester's script, the last of 539 chains was out for 1.7 s.
