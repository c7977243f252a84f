# N77: a graph's counts followed a sink's position

An independent tester that is a model found it. After the sinks of a graph were put in another order, one had the other's misses.

**Cause.** Rows were named by the index in the spec alone.

**Fix.** There is a row for each sink and index. A read adds them up by sink, in the order of the chain's present spec. The chain's own counts are the
rows with index 0, so they never fall. After a change of order they are therefore not those of `sinks[0]`.

**Test.** `Rows.ASinkKeepsItsCountsInAnyPlaceAndTheChainsOwnNeverFall` in `delivery_test`, and the tester's script against 0.3.0.
