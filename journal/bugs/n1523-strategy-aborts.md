# N1523: schedule with another strategy died of a failed check

An independent tester, which is a model, found it.

**How it showed.** `schedule --strategy proven-guards` aborted on an attached chain past `carry_mbps`. It also planned a graph as if it were a line.

**Cause.** Those strategies weigh one hop at a time, so the ledger turned their grant down.

**Fix.** They try the booking before they answer, and refuse graphs.

**Test.** `test_another_strategy_refuses_what_it_cannot_book_or_plan` in `test_schedule.py`.

**Cost.** One more booking for each of their plans.
