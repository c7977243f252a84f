# N202: a grant without room for headers came after the upgrade's end

**Found by** CI's `test_rolling_upgrade`, from 0.2.0, in one run of three.

**How it showed.** The last agent came back, which both ended the upgrade and let an attached chain be repaired. The chain got a grant with no room for its
packets' headers, and kept it.

**Cause.** Under 0.2.0's rules planners book no headers. `mend_grants` looks at the stored grants once, as the feature version rises. A plan that is made
before the rise and committed after it met neither. This order is inferred from the failed run's events; the unit test shows that it has that effect.

**Fix.** `Ledger::publish`, through which every new grant comes, marks such a grant as unfit. The usual repair then replaces it while the chain runs.

**Not chosen.** Refusing the grant and planning again would be simpler. But a graph that regrows from an old grant is planned without headers on purpose,
and would be refused for ever. For the same reason twins are not marked: they go with their grant. So an old grant that happens to have room for its
headers can still get a fallback that has none, which `verify` names.

**Test.** `Mending.AGrantThatComesAfterTheRiseWithNoRoomForHeadersIsReplaced`, seen to fail without the fix.
