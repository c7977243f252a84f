# N2411: the outside checker took an abort for a refusal

**It showed** once in `test_five_controllers`, as a refused put that took effect. The put had `wait=running`, was admitted, and lost its place before the switch, since its camera's switch died.
It was answered 409 `path_failed`, which [the API](../../docs/api.md) documents as "made, and then aborted". The product was right, and the campaigns seldom bring those things together.

**Fix.** The checker knows that third kind of answer, and asks more of it than of a refusal: the put must have taken effect once, the history must tell of it once, and a later status must have the same reason as its `failed_change`.
The failing record now passes. With the answer's reason changed to `no_result`, it fails again.
