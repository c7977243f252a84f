# N2187: an aborted put answered with a reason that the manual did not list

**Found by** an independent tester, which is a model, in its record of requests.

**How it showed.** A put with `wait=running` was loading when the old spec lost its place. It got 409 with `path_failed`. The manual named four reasons for a change that was made and then aborted, so a client could take this one to mean that nothing had changed.

**Cause and fix.** The answer is true, and the API's schema has the reason. The table in `docs/api.md` lacked it, and now has it. No code changed, so there is no new test.
