# N1130: a recipe that crashed its model killed every copy, and its abort revoked the chain

**Found by** a model that followed the manual, with a typing mistake in `params`.

**Cause.** One death does not fail a trial, so the new spec was repaired onto the program's other copy and killed that too. A suspect was kept from the last copy only for the sake of other chains, and not for its own old spec.

**Fix.** A trial on whose frames a program has died before its first answer gets no place on the last copy, if the old spec calls that program (`repair/last_copy.h`). It loses its place, so the change aborts, and the old spec is repaired there.

**Wrong guess.** I first let one death fail the trial. That is quicker, but the rule is three bad answers, and the simulation rightly called it an abort without a cause.
Barring the node, as for other suspects, would bar the old spec too.

**Test.** `test_a_recipe_that_crashes_the_model_leaves_its_other_copy_to_the_old_recipe` in `tests/e2e/test_crashing_programs.py` found no copy left before.

**Cost.** The line stands until the verdict on the dead copy, about a second.

## The rest: protected chains

A new spec with a fallback on the other copy still reached it, and so did a new protected chain. Reading found that.

**Fix.** A new spec's frames go to no fallback while its program has died on the last one, or still has that in hand, and has answered none well. The stage's own agent decides that, so it needs no controller.
The ledger draws the same conclusion from the death (`ledger/deadly_trial.h`), so it neither counts on that fallback nor makes it the grant.

**Wrong guesses.** The rule first ended with the abort, and the aborted spec's last frames hung the other copy. It also asked for an open change, and a new chain is in none. Opening a last copy that others use to the old spec caused [N1782](n1782-trial-excuses-bad-pictures.md).

**Tests.** `tests/simulation/last_copy_test.cpp`, and three in `tests/e2e/test_crashing_programs.py`.

**Cost.** If a process is killed with a new spec's first frame in hand, or only one node's copy crashes on it, that spec is repaired instead of falling back. With two copies its change aborts, and a new chain is revoked if others need the last copy.

**A second process now saves the fallback's copy.** It took three, since an agent withheld frames only after two deaths of its own. Frames that come on a fallback and kill a process get no last one that other chains use, until a dead one is replaced.
The same now holds for a standby's copy, and for the second of full protection. Those took three processes before. The first grant's copy must not do so too ([N2148](n2148-one-picture-stops-a-standby-chain.md)).
`LastProcess` in `tests/simulation/last_copy_test.cpp` shows both. The twin carries the chain meanwhile, so the price is paid only in a double failure, as [N1830](n1830-one-kill-on-a-shared-fallback.md).
Frames that hang a model were [N2141](n2141-hanging-frames-take-every-process.md).

**What no design can mend,** while a copy has only one process, chains share it, and promise 7 stands:

- *A running chain's bad frames, through its fallback.* Until the fallback's copy has had a frame, a crash on frames looks exactly like one by chance, as of a GPU. Promise 7 demands that the fallback gets the next frames after that, so it gets them after either. [Knowing a kill](u5-kill-looks-like-a-crash.md) does not help here.
- *A standby, or the second copy of full protection.* It has no gap only because it works on each frame before anybody knows how its twin has fared. That includes a new recipe's first frame.

Both need another promise or another process.

## So that pair is refused

Release 0.6.0 only advised a second process. A tester, which is a model, then stopped a sound line with one camera's pictures, on two servers with default settings.

**Fix.** A put is refused if a protected chain would share a program that it has on just two nodes with a chain that has it on no other, and one of that chain's copies has a single process (`ledger/shared_copies.h`).
Whichever of the two comes second is refused. A chain may keep the programs that it has, so a dead process or an upgrade blocks no new recipe. `status` names such a pair as `sharing_last_processes`.

| Option | Against |
|---|---|
| Withhold the fallback's frames after any crash with a frame in hand | It breaks promise 7 for a crash by chance, and does nothing for a standby. |
| Refuse protection on every shared copy with one process | One process for each lane is the usual set-up. With a third copy, the other chains are repaired there, as after any crash. |

**Tests.** `OnlyProcesses` in `tests/simulation/last_copy_test.cpp`.

**What is left.** The pairs that `status` names. A chain whose `on` names only one or two of a protected chain's three or more copies is not looked after either.
