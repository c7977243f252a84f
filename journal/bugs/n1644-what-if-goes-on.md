# N1644: what-ifs went on without their clients, and held up drains and a stop

**Found by** an independent tester, which is a model.

**How it showed.** After four what-ifs about a very long plant, `drain` hung and SIGTERM did nothing, though their client had left and its token was revoked.

**Cause.** Only the planner looked whether a call was abandoned, and these were still reading their plant. Nothing abandoned a call for its token. The same four threads served drains.

**Fix.** A what-if ends at its next [safe point](../containment.md) once it is abandoned or has taken ten minutes, and the readers of plants and specs have such points. Each long call's token is checked twice a second. Tokens that only read have threads of their own.

**Tests.** `WhatIfBudget.N1644…` and `Readers.N1644…` in `api_test`.

**Cost.** Eight more threads in a controller, which are idle unless readers use them.
