# N1790, N1791: a chain waited for a camera for which no agent could confirm

An independent tester, which is a model, found it.

**How it showed.** A camera's switch died, and its chain was retired. The plant then made the camera a hosted one (N1790), or removed it (N1791). It stayed in `unconfirmed`, so `retire` and `status` failed, and an abort never ended.

**Cause.** Settling dropped only removed nodes from that list. And a change of the plant settled only the chains that it found on the altered parts.

**Fix.** Settling drops hosted and passive nodes too. A change of the plant settles every chain that waits for a confirmation, and so does the end of the upgrade from 0.5.0.

**Test.** `NewRoles.NoChainWaitsForTheWordOfACameraThatIsHostedOrRemoved`.

**Cost.** None.
