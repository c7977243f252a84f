# N1816, open: a cable fault opens a host whose clock is wrong

**Found by** an independent tester of the fixes, which is a model. Of two hosts on a passive switch, one's clock was 20 ms wrong, and the other's cable was out for 2 s. A put was then admitted on the wrong clock. 0.5.0 refuses it.

**Cause.** The fix of N1601. `end_doubt_of_host` ends the doubt while no keep-alive arrives, and refused ones do not bring it back.

**Untried.** `refuses_keep_alives` could also go by the last measured offset, and a refused keep-alive could renew the doubt. Failing that, `end_doubt_of_host` should go, since a grant in doubt is worse than N1601.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.
