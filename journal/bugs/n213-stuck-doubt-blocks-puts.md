# N213: a link that stayed suspect held up puts elsewhere

**Found by** an independent tester that is a model.

**How it showed.** A cable dropped out just as its agent lost the controllers. Puts on the far side of the plant then got 503 for as long as the cut lasted.

**Cause.** Requests wait for a displaced chain's verdict, and none comes on a link that nobody can witness.

**Fix.** Such a chain holds up no request while no controller reaches an agent at either end of the link. The first try asked that both nodes be `unreachable`, and failed on real processes, where a device is `suspect` with its cable.

**Test.** `Order.NoRequestWaitsForAVerdictThatNobodyCanGive`.

**Cost.** If the link turns out dead when its agent is back, a newcomer may have the room that the chain would have got.
