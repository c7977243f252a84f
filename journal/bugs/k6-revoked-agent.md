# K6: a revoked agent's neighbours still took its frames

**Found by** reading; the manual said so.

**How it showed.** After `certificate revoke` the agent lost its controllers, but its results still reached the sink, and it still got the camera's frames.

**Cause.** To its neighbours it was an agent that is cut off, whose chains must run on. The ledger did not know whose certificate had vouched for an address.

**Fix.** The ledger keeps that key for each node, and an agent with a renewed certificate replaces it. A neighbour is told when the key is revoked, and three seconds
later neither sends to that address nor takes anything from it. The links fall silent, and the rest is as for a dead node. The three seconds are for an agent that has a new
certificate in its directory, and has yet to connect with it.

**Test.** `test_certificates.test_neighbours_shut_out_a_revoked_agent_but_not_one_that_has_a_new_certificate`.

**Cost.** Revoking an agent's present certificate now fails its nodes, so an operator who wants to keep their chains renews first. New fields in a command, the snapshot and
the agents' slices, from feature version 3. A neighbour that restarts gives the three seconds again.
