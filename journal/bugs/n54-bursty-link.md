# N54: a link that lost 5% in bursts stayed healthy

**Found by** an independent tester that is a model.

**How it showed.** A link dropped out for 25 ms twice a second. Its chain had 95% of its cycles on time, and never left.

**Cause.** A gap in the keep-alives was one error, against an allowance of two a second. That allowance is for random loss, which repeats make up for.

**Fix.** Two or more keep-alives lost in a row are a dropout, with an allowance of its own: one in 25 s, which costs a chain about 0.1%. The
fourth beyond that makes the link `degraded`, for twice the time between the last two, so that chains do not return in between. Single losses
raise the allowance, since random loss makes a few such gaps too. A gap that follows a stall of the receiver does not count: its socket may have overflowed.

**Test.** `Injected.ALinkThatKeepsDroppingOutIsDegradedBetweenItsDropoutsToo`.

**What is left.** A dropout of about one tick looks like random loss to keep-alives. Simulated frames are then sent again, and real ones have their own meter.

**Cost.** A link with rare dropouts stays `degraded` for up to 50 s after the last.
