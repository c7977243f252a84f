# N2087: a state was lost while the plant went to five controllers

**Found by** an independent tester, which is a model.

**How it showed.** A sink's machine lost power, and booted with the new list of controllers. Its state began anew, though the stage's agent ran throughout.

**Cause.** A question went only to the asker's own controller, which the witness's agent did not know yet, and was dropped there.

**Fix.** A question or an answer that has to be repeated goes to the other controllers in turn.

**Not chosen.** To ask through all at once would bring an answer of up to 64 KiB for each.

**Test.** `Descent.N2087*`.
