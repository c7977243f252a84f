# N260: a token that was revoked during `apply --undo` cost the undo

**Found by** an independent tester that is a model. Part of a changeover was made. The command listed nothing, and put last week's undo file back. It was a regression: the fix of N95 made the first answer a 503, which is retried.

**Cause.** The controller rightly answered that the outcome was unknown. The client tried again, got 401, and took that for "nothing changed".

**Fix.** The token and the input are checked before the key, so a 400, 401 or 403 says nothing of an earlier attempt. After one with an unknown outcome, that stays unknown. The command exits 4 and keeps its undo.

**Test.** `test_the_outcome_stays_unknown_if_a_retry_finds_its_token_revoked` in `tests/e2e/test_client.py`.
