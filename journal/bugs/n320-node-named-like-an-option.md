# N320: a node named `--help` no longer reached its agent

**Found by** CI. It was never in a release.

**Cause.** An option had begun to refuse another option's name as its value, since `-m $UNSET --atomic` dropped the flag. That also hit `--nodes=--help`, which `up` passes on purpose.

**Fix.** Only a value that is a word of its own is refused.

**Tests.** `test_up_down.test_odd_names_reach_their_agents`, and `test_schedule.test_an_option_does_not_take_the_next_for_its_value` for the refusal.
