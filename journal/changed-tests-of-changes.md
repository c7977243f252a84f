# Tests that changed with the rules of changes

Each of these tested a rule that 0.5.0 has withdrawn. They are the tests of admission, the API and the commands.

| Test | It demanded | It now demands |
|---|---|---|
| `controller_test`: `ACancelWaitsUntilItsSourcesHaveBeenHeardSinceItCame` | A cancel is not decided until its source is heard. | `ACancelDecidesThoughItsSourceIsNotHeard`. That it is `aborting` until the source confirms is in `test_changes`. |
| `admission/old_room_test`, all four | The undoer's request fits. Two were expected to fail (N318, N319). | The same outcomes from the ledger's abort, with none expected to fail. |
| `test_api`: `test_an_atomic_changeover_is_all_or_none` | `interrupt` in an atomic changeover gets 400 unless a retire comes first. | It gets 400 in a timed one. `test_changes` uses it in an atomic one. |
| `test_api` (`run_chain`), `test_retries`, `test_planning` | The answer to a put equals a later read. | The same, apart from `change_id`. |
| `test_asked_for`: `test_the_undo_of_a_put_that_a_colleague_has_edited_is_stale` | A colleague edits one chain of an open changeover. | That gets `change_open`. The colleague sends the whole changeover, and the undo is stale. |
| `test_foresight`: `test_a_chain_that_waited_to_be_readmitted_is_put_back_once_it_has_a_place` | The pruned chain's put is refused. | It is `revoked` again, and runs by itself when its node returns. |
| `test_failed_trials`: `test_nothing_is_pruned_before_the_trial_has_passed`, `test_a_saved_plan_prunes_only_after_the_trial` | With `--atomic` or a saved plan, the pruned chain is `kept`. `--no-wait` stays for that. | It is `undone`, and runs on the very grants that it had, also with no command waiting. |
| The same file: `test_nothing_is_pruned_for_a_successor_with_a_new_id_that_gives_no_result` | A first run with `--atomic` keeps the old chain. | `test_an_atomic_prune_stops_no_chain_for_a_successor_that_is_not_ready`: the change stays `preparing`, and the old chain's frames arrive. The other runs are as before. |
| The same file: `test_the_metrics_count_a_failed_trial_and_what_is_undone_with_it` | One chain fails its trial while another still loads for a minute. | The same counts without the loading, since no trial begins until all chains are ready. |
| The same file: `test_a_chain_that_was_pruned_for_its_successors_room_comes_back`, `test_an_atomic_changeover_is_taken_back_whole` | The retired chain runs when `apply` returns, in the first also with `--no-wait`. | It comes to run by itself. `--no-wait` no longer stays, and `apply` does not wait for a chain that needs a new place. |
| The same file: `test_nobody_gets_a_retired_chains_room_during_the_trial` | A put of the old spec ends the trial and frees the room. | `..._until_the_commit`: a commit does. |
| The same file: `test_an_undo_moves_a_chain_that_has_taken_the_room`, `test_the_history_says_so_if_somebody_has_taken_the_room` | The old room lapses after some seconds. | `test_a_changeover_is_taken_back_whole_after_a_trial_that_has_waited_for_frames`: nobody gets it, even with `make_room`, and all comes back. |
| `test_old_room`: `test_a_request_gets_only_the_old_room_of_the_chains_that_it_changes` | A request that names a part of the changeover is refused for the kept room. A put of the retired chain gets its room. | It gets `change_open`. A retire for good now frees the room, and `test_changes` shows that it holds. |
| `test_old_room`: `test_a_request_that_ends_the_trial_gets_all_of_it` | A put of the chain on trial is enough. | `..._supersedes_the_change_...`: the request names every chain of the change. |
| `test_old_room`: the two tests of spare memory | Also that no other chain may share the program which has taken the old one's memory. | Only that the spare memory counts once. Room that a change has reused is no longer kept, so that check has no successor. |
