# N1743: a change did not say which chains had left it

**Found by.** A review of the design by a model.

**How it showed.** A change was `committed` or `aborted` and named a chain of which that was not true.

**Cause.** A change kept only the list of chains with which it began.

**Fix.** It has `left`. That is worked out when it is read, and stored once when it is decided, since storing a large change for each retire would make the log grow with the square of its size.

**Test.** `Changes.N1743…`. It uses the new field, so it could not run before.

**Cost.** Three new fields of `Change`, used from feature version 5 on.
