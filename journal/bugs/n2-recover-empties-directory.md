# N2: a `recover` that failed emptied the best directory

**Found by** an independent tester that is a model.

**How it showed.** With a full disk or Ctrl-C, `recover --accept-data-loss` left only `replaced-1/`. Run again, it sent the operator to
another controller, and confirmed chains were lost.

**Cause.** The old files were set aside, one by one, before the new ones were written. `init --replace` and a member's move to a new epoch had
the same code.

**Fix.** `replica/shelving` writes and syncs the new files in a folder, and one rename decides. Whoever locks the directory next finishes the
move. Files that root writes there get the directory's owner.

**Tests.** `NewHistory.SeedingIsAllOrNothing` and `JoiningIsAllOrNothing` kill the process, and fill the disk, at each write, sync, rename and
mkdir in turn. `WhatRootSeedsBelongsToTheDirectorysOwner`.

**Cost.** About ten more syncs for each new history. A command that fails after the deciding rename has taken effect, and can be run again.
