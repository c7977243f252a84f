# N7: the manual's restore left the cluster down

**Found by** an independent tester that is a model.

**How it showed.** On machines that had been set up anew, the other controllers ignored the restored one as "another cluster". From three
controllers to five, the two other old ones exited and advised the restore that had just been made.

**Cause.** A member joined only a higher epoch of its own cluster, and its store refused another number of members before it could hear anyone.

**Fix.** A restore over another cluster's directory remembers that cluster until the first election, and names it in its messages. Members of
it join. No other cluster is taken over. A member whose directory is of another size leaves it alone, takes no part, and waits for a higher epoch.

**Tests.** `test_ways_back.test_a_restore_takes_on_machines_that_were_set_up_anew` and `test_a_restore_takes_three_controllers_to_five_and_back`.

**Not chosen.** Giving the restored history the directory's cluster id is simpler, but fails where only that one machine was set up anew.

**Cost.** A field in the members' header. A controller with the wrong number of peers now waits and says why, where it exited with 5.
