# N120: the plant's own list was bad input after a spare node was removed

**Found by** an independent tester that is a model, on 0.3.0. `apply` refused the output of `get -o json`, and `--undo` refused to mend the chain.

**Cause.** A spec keeps a removed node in its `on`, for the day that it is back, but no reader took that name.

**Fix.** `on` may name an edge node that the cluster once had, beside one that is there. The commands learn those names from `GET /v1/plant?removed=true`. A revoked
chain in a list is left out if it has lost its nodes for good. Dropping the name in statuses was the other way, but applying the list would then have changed the spec.

**Test.** `test_the_own_list_and_an_undo_are_good_after_a_spare_node_is_removed` in `tests/e2e/test_foresight.py`.

**Elsewhere.** A new cluster, or `schedule`, never had the node, and could not tell its name from a slip. So `get -o json` now lists `removed_edge_nodes` if there are any, and a
reader that never had them takes them out of `on`. Any other unknown name is still an error, as it is in a spec that was copied out of the list.
The test is `test_a_list_that_names_a_removed_spare_node_is_good_where_that_never_was`. It replaces a marked test that gave `schedule` such a bare spec, which no reader can tell from a slip.

**The retest** found that `capacity -f` did not ask for the removed names. It does now.
