# N2030: `verify` took a repair for a standby

**Found by** an independent tester, which is a model, with a load of random requests. 0.5.0 has it too.

**How it showed.** A chain had lost its standby, and was repaired through its camera's other host. For 0.8 s `verify` said of the cluster's own ledger that its grants gave the camera two hosts.

**Cause.** A file did not say which grants are twins, so any two active ones of a chain that asks for a twin were taken for a pair.

**Fix.** A standby or a second copy has `twin` in its status, and `verify` goes by that. It guesses only for grants without ids, which somebody has written by hand.

**A wrong guess.** I first went by `standby_missing` and `protection_missing`. The tester then met it in a graph whose status lacked nothing.

**Tests.** `Hosted.N2030*`.

**Cost.** One more field in such a grant. In a file that 0.5.0 wrote, twins are no longer checked against each other's hosts and pacers.
