# N287: three more forecasts passed over timed changes

**Found by** an independent tester that is a model.

**How it showed.** Tonight's change grew a chain and gave it another camera. `schedule` on the saved list admitted a chain that `plan` refused, `capacity --plant` of the same plant had room for three, and `what-if --all` did not list the new camera.

**Cause.** [N49](n49-forecasts-ignore-timed-changes.md) was mended in two commands, and not where the ledger's copy is made. `schedule` never read `next`, the copy on another plant was handed on without its timed changes, and the sweep knew only the present spec's ends.

**Fix.** Both copies now set each timed change in their own ledger, for a time that never comes, so all that follows sees it. N49's second pass over the chains is gone. The sweep takes the ends of both specs.

**Test.** `test_planning.test_every_forecast_leaves_a_timed_change_its_room`, and N49's.

**Wrong guess.** My first test let a timed newcomer have the room of a timed retire. The product refuses that, and says why.

**Cost.** `plan --plant` places the timed changes after today's chains, as `apply` of the list would. It can so refuse one that a joint search would have placed.
`schedule --strategy` refuses a list with timed changes.
