# N258: `cancel TIME` also cancelled another line's changeover

**Found by** an independent tester that is a model. Two lines had each set their own for the change of shift. 0.3.0 has it too.

**Cause.** The list and the cancel went by the time alone.

**Fix.** The list gives each time's `parts`, one for each request, and a cancel can name one. The command cancels one part, and asks for `--id` or `--all` if there are several.

**Test.** `test_a_cancel_leaves_another_changeover_of_its_time` in `tests/e2e/test_asked_for.py`.

**Cost.** Somebody who has set one time with two commands must now say `--all`. The API's call with no `id` still takes back all of that time, as its description says.
Changes that were set below feature version 3 count as one part.
