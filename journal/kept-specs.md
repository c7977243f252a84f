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

## The rules in 0.7.0

### Puts and corrections before the time

- **Puts before the time leave the change as it is.** So you can try a timed spec early, and put the old one back. The trial tests what differs from the spec that runs at the time.
  A chain that is as you ask when you set the change is left alone. It joins the change only if a later put alters it, and then shows its part as `next`. Such a put cannot interrupt it, nor come in the last second. That holds too if every chain is as you ask, and after a correction that leaves the chain out. It ends if the chain is revoked and one of its devices is then removed from the plant.
- **A chain is in one timed change at a time.** If an earlier one gives it another spec, it joins the one that keeps it when the earlier is made. While it is in one, a put that the other could not take back is refused with `change_open`.
  A change lists a kept chain under `left` if it could not keep it: after a retire, a correction of the earlier change, two times under a second apart, or where going back would harm a state.
- **A request for the same time corrects a change** if it names all of its members. If that has none, one of its chains is enough. A correction that gives every member its running spec is a cancel, and keeps no chain.
