# N127: links to a node named `.` or `..` did not open

**Found by** an independent tester that is a model, on 0.3.0.

**Cause.** A browser takes those out of a path, even if they are percent-encoded.

**Fix.** `/v1/nodes/-?id=..` names the part in the query, and so for links. To refuse such ids would have made stored plants unreadable.

**Test.** `test_a_node_named_with_dots_has_its_page` in `tests/e2e/test_told_truly.py`.
