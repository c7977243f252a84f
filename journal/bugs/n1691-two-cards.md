# N1691: a camera's pictures crossed links on which nothing was booked

**Found by** an independent tester, which is a model. The host had a card on each of two switches. 4 MB of reserved packets took a trunk and a cable that no grant had.

**Cause.** The planner could book either card. A program names no source address, so the kernel always took the first.

**Fix.** [Each host and device have one routed way](../routed-way.md).

**Test.** `TwoCards.N1691*` in `tests/planner`, and `tests/networks/test_two_cards.py`, which asks a real kernel for its route. Both failed before the fix.
