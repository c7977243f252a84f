# N1513: a device did not live on the first link of the plant's file

An independent tester, which is a model, found it.

**How it showed.** A camera's first cable was removed and put back. The plant was "as the file says", but the camera stayed with its second switch, whose failure revoked its chain.

**Cause.** `renumber` appends a new link, and `Plant::home` goes by index.

**Fix.** `renumber` moves the links that would come before the file's first one to the end, as new parts. A stored order would have needed a new field and a feature version.

**Test.** `PlantCheck.N1513*`.

**Cost.** Such a change is refused while a grant uses the link that goes to the end. The refusal says so.
