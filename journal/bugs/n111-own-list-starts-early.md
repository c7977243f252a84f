# N111: the plant's own list started tomorrow's chains

**Found by** an independent tester that is a model, on 0.3.0. Applying `get -o json` unedited ran a chain twelve hours early, and took it out of its
changeover.

**Cause.** A status was read as a put of its `spec`, and its `next` was not looked at.

**Fix.** `next` is read as the chain's timed change (`cli/changeover_later.cpp`). If the plant has it, nothing is sent. If not, it is set after the
rest, with one call for each time. A list whose time has passed, or whose chain is set for another time, is stale and changes nothing.

**Test.** `test_the_own_list_means_what_the_plant_is` and `test_a_list_whose_time_has_passed_or_changed_is_stale` in `tests/e2e/test_asked_for.py`.
Both fail on 0.3.0.

**What lost.** Leaving out statuses that wait would have pruned them, and would have lost tomorrow's changeover when a list is applied to an empty
plant.

**Cost.** The API takes one time in a call, so `--atomic` covers what runs now and each time by itself.

**The retest** by a second independent tester, a model, broke this fix three ways. A saved plan wrote the `next` that it had called unchanged, and so
set a cancelled changeover again or overwrote a colleague's. A prune went before a timed successor that was then refused. And a timed move went
without its grants, and took another's room on a full plant. Now a plan saves only the timed changes that it would make, they are set before the prune
with their own grants, and a refused one undoes an atomic changeover. The first two have tests in the same file.
