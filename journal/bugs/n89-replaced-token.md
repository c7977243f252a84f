# N89: a replaced `token` file still finished a request

**Found by** an independent tester that is a model, on 0.3.0. A request whose body came three seconds later made a new admin.

**Cause.** A file's token was checked once, with the request's head. The ledger knows only named tokens.

**Fix.** Each file's token has a flag that its replacement sets. It is asked when the body has come, wherever a named token is asked again, and just
before each proposal.

**Test.** `AFilesTokenThatIsReplacedFinishesNoRequest` in `tests/api/gate_test.cpp`.

**What stays.** The files are each controller's own, so an entry that is already in the log's queue is applied, and a controller that has not got the
new file takes the old token.
