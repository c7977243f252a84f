# N1311: a passive switch's failure gave its reserve to chains that were not protected against it

**Found by** asking, for each kind of part, which fallbacks its failure starts.

**Effect.** A chain with `full` protection and a `gap_us` of 0 lost its cycles until a rival was revoked, 0.9 s after the failure.

**Cause.** A dead passive switch silences the ways to all edge nodes behind it. Their fallbacks all start, though the reserve holds only one node's. Each ranked
above a fallback around the switch, or beside it.

**Fix.** If the ways to two nodes fall silent together, a fallback around a passive part that both cross goes before those that do not lead around it. Zones are judged before that.

**Test.** `PassiveReserve.IsForTheChainThatIsProtectedAgainstTheSwitch`.
