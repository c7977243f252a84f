# N289: two ways onto a drained part, and a missing step in the manual

**Found by** an independent tester that is a model.

**A new chain came onto a drained switch,** through a camera that lives in its agent and has a second cable. Switching the switch off revoked it. Admission looked only at the path.
The ledger now refuses a put that gives a chain such an end. A chain that has it already can still be changed. The test is `test_two_cables.test_the_first_switch_is_not_called_drained`.

**A drained link was open again once it had another end,** since that makes it a new part. The new part now takes over the mode. The test is `test_two_cables.test_a_drained_link_stays_so_with_another_end`.

**A cluster that was created again did not start** while one controller had its old directory. That is meant: a new cluster must not wipe another's data, and the controllers say why they wait.
The manual now says to empty the directories first.

**Cost.** Both rules hold from feature version 3.
