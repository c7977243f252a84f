# N20: a small or slow way around counted as none

**Found by** an independent tester (a model).

**How it showed.** The only spare node had too few lanes, or hung on a very slow link. A protected chain was admitted with no fallback, and `verify` failed.

**Cause.** The question was answered twice. The planner asked its router for a chain of one byte, which still needs a frame and a slot.

**Fix.** Only `analysis::has_way_around` says that a part has no way around, also for plant changes. It looks at the topology alone.

**Test.** `Protector.AWayAroundThatIsTooSlowIsARefusal`.

**Cost.** Such a chain is refused, as the manual says. A stored one says `protection_missing` after the upgrade.
