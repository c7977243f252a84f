# K4: a revoked token read `/metrics` at a controller that was cut off

**Found by** our own reading, and listed as known in 0.3.0. The manual says that revocation holds there.

**Cause.** The calls that need no quorum trusted the tokens that their controller knew.

**Fix.** For a named token they first wait for an empty proposal, as a read does. The files' tokens still need no quorum.

**Test.** `test_a_cut_off_follower_tells_a_named_token_nothing` in `tests/e2e/test_revoked_tokens.py`. It replaces a test that demanded the 200. The
test that a named token works at a controller that restarts alone now demands that it does not.

**Cost.** Monitoring with a named token gets 503 after two seconds wherever there is no quorum, which is when it matters most. [That is why this once
lost](../revoked-tokens.md#calls-that-need-no-quorum). The manual now says to scrape with `read-token`. Each such call by a named token is one more round
trip.
