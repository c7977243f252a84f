# N106: fields beside `chains` were ignored

**Found by** an independent tester that is a model, on 0.3.0. `{"at": "<tomorrow>", "chains": [...]}` was applied at once, a second list beside
`chains` was pruned, and a copied status with a new `id` moved the chain that it was copied from. All exited 0.

**Cause.** Lists and statuses were read with the reader for replies, which passes over what it does not know.

**Fix.** Both have a list of known fields now. A status's `id` must be its spec's, its `state` must be a state, and one page of a longer list is
refused, since the other pages would be pruned.

**Test.** `test_a_field_that_would_be_ignored_is_refused` in `tests/e2e/test_asked_for.py`, which fails on 0.3.0.
`test_every_field_of_a_status_is_taken` holds the list against the API's description.

**Cost.** A command refuses a status that a later release has given a new field. It names the field.
