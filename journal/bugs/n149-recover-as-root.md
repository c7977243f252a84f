# N149: `recover` as root left files that the service could not read

**Found by** an independent tester that is a model.

**Cause.** The manual's command lacked `sudo -u hollowmere`, and new files belonged to whoever wrote them.

**Fix.** What root seeds gets the directory's owner ([N2](n2-recover-empties-directory.md)), and the manual names the user.

**Test.** `NewHistory.WhatRootSeedsBelongsToTheDirectorysOwner`.
