# Changeovers, and what an idempotency key covers

## One request, 75,000 decisions

A changeover that is not atomic could be one command in the log or many. As one, it would be planned by one thread, and
would hold up the ledger while it is applied. As many, it uses all planners and takes its turn with other clients, and the
controller needs to know nothing of it. So the API splits it, with 1,000 changes in flight and each id's in order.

Loading the site this way took 3.1, 3.3, 4.6, 4.8, 5.0 and 6.0 s in six runs, at loads of 41, 24, 21, 52, 66 and 66 on 32 cores. In the
second, the controller's own thread was busy for 2.3 s, and parsing and writing the answer took most of the rest. A wider
window cannot shorten either, and would lengthen the queue in front of everyone else, so we did not try one.

## The retry that refuses itself

Each change gets the client's key with its position added. That left two holes. `If-Match` on the ledger's revision would
fail on every retry, because the first attempt had moved the ledger. And the same key with another body would go
unnoticed wherever the two agreed. Both are closed by an opening decision with no steps, which carries the condition and
claims the key for the whole body. A retry gets that decision's first answer.

When one change ends with an unknown outcome we send no more. A later change to the same id could overtake it, and without
a quorum the remaining thousands would each wait for their own timeout.

## A refusal that never reached the log

A plant change is checked against a frozen view, off the controller's thread, so its refusal was known without the log.
We answered 409 at once, reasoning that a PUT of a whole plant is harmless to repeat. The fault tests showed otherwise: a
delayed twin of the refused request arrived after the chains in its way had gone, and took effect, although its client
had been told no. Such a refusal is now logged as a `Refuse` command and becomes its key's first decision. A PUT that
changes nothing claims its key too, or a late copy could undo someone's later change.

What remains: a repeated plant change reports the differences that it made this time, which are none, and not those of
its first attempt. The ledger keeps a decision's outcome, not its plant.

## The rules in 0.7.0

Bad input uses up no key. The exception is input that an earlier plant may have accepted: it names parts that have been removed, fits a former `cycle_us`, or is a plant that does not go with the running one.
A retry is recognised through three changes of `cycle_us`.
A retry with `wait=running` whose spec has been replaced gets the last status of that spec. If that is [no longer kept](../docs/api.md#limits), or release 0.4.0
replaced it, the answer has the status of the decision and `"outdated": true`.
