# N209, N210: a false alert in an upgrade, and advice that could not be followed

**Found by** an independent tester that is a model.

**N209.** Two minutes after the controllers were upgraded, `HollowmerePartUnhealthy` called each node with an old agent unhealthy. The rule took every kind of
problem of a node but one, so it also took the kinds that came later. `second_agent` had the same fault. The rule now leaves both out, as the manual says.
It still lists what it leaves out, so that a new condition alerts until someone decides otherwise. The test is
`AlertTest.test_an_unfinished_upgrade_and_a_rejected_agent_call_no_node_unhealthy`, seen to fail first.

**N210.** The changelog's draft told operators to run `verify` on a backup, which it has never read. Nobody had tried the sentence. It now names only the
answer of `GET /v1/ledger`, which the tests of the upgrade give to `verify`.
