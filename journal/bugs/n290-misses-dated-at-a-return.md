# N290: a controller that came back made old misses young

**Found by** an independent tester that is a model.

**How it showed.** One of five controllers was paused for three minutes, during which a chain was repaired in the usual way. The chain was then marked as below its promise for over seven minutes, and the critical alert fired.

**Cause.** Misses were dated at the reading that showed them, and any controller may prolong the mark.

**Fix.** They are dated no later than the next reading was due, which is at most 30 s after the one before.

**Test.** `Misses.GrowNoYoungerWhileAControllerIsAway` in `api_test`.

**Cost.** If all controllers are away for minutes, misses near the end of that time count for less than five minutes.
