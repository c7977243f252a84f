# N1992: a put that added a state cost the old spec some results

**Found by** the simulation.

**How it showed.** A chain without state got a spec with one, while its sink's agent was changing controllers. The sink heard `lost` for three good results of the old spec.

**Cause.** The agent learned of the states from a later revision than the one that had brought them. It could not tell that it was their first keeper, and held an inquest, during which it tells no result.

**Fix.** An agent that has served the sink without any state, and still gets its results, is the first keeper.

**Test.** `FirstKeeper.N1992*`.
