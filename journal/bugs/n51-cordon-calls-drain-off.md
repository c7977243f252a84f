# N51: `cordon` called a stuck drain off

**Found by** an independent tester that is a model.

**How it showed.** A zone was cordoned around a node that was being drained. Its last chain never left.

**Cause.** The new mode overwrote the old one.

**Fix.** A part that is draining stays so until it is opened.

**Tests.** `Order.ACordonDoesNotCallADrainOff`.

**Cost and limits.** To keep a part closed but stop its drain, uncordon and cordon it. The rule waits for feature version 3.
