# A timed change knows the specs that it keeps

A timed change only notes the chains that are as it asks. It knew their specs by age: a spec that was older than the change was the one meant. Each correction gives a change a new age, and each second change has another.
So four bugs came of guessing from the order of ids: N1983, N2038's inheritance, N2039 and N2101.

**The rule.** Each note has a digest of its spec. A change keeps a chain if the digests agree, whatever has happened meanwhile.

| Whatever alters a kept chain | Does |
|---|---|
| A put, also one that waits for room | Makes it join, or is refused |
| An earlier timed change | Hands it on at its instant, with the grants that it still has then |
| A retire, or anything else that the change cannot take back | Is named: the change lists the chain under `left` |

It replaced the comparisons of revisions in `keeps` and `pass_on_kept_chains`, and the conditions on what a correction inherits.

**Not chosen.** The specs themselves would be stored again with each state of the change, and it may note 10,000.

**Cost.** A stored number for each noted chain, from feature version 5 on. A timed change that was set by a build between 0.5.0 and this one has no digests, and keeps only its members.
