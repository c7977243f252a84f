# N1722: a slow chain missed its timed switch

**Found by.** An independent tester, which is a model.

**How it showed.** With a period of 4 s and 2 s of notice, the first frame after the switch got the old model.

**Cause.** A camera has its turn a period before the release, and the least notice was always a second.

**Fix.** A timed change needs an attached chain's period and 0.1 s, if that is longer. It is refused with less, and is not armed once less is left.

**Test.** The two tests of `SlowCamera`. They were seen to fail without the fix.
