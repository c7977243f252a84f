# N1250: racing controllers left a seat empty

Mended. It had two causes.

**Symptom.** `test_controllers_that_race_for_seats_fill_every_one` sends 15 puts at once to three controllers, for 12 seats in batches. Under ASan one run admitted 11.
The same puts filled every seat in 134 more rounds on real processes. On a rig, where a seed decides when each request, proposal and entry arrives, 99 of 3,000 orders admitted too few.

**First cause.** A planner keeps off the room of plans that are on their way. Such a plan can lose its race, but a refusal that rested on its room stood.
Now the refusal waits for the fate of the held plans, and is planned again if one has lapsed. That left 57 of the 99.
In a flood some plan lapses during every search, so this is done at most 16 times, and not while the controller has more than 64 requests. We did not measure a flood without those limits.

**Second cause.** The leader's planner books racing plans on top of each other, so its share of used lanes could pass 1 while a lane was still free. The number of frames that it expects for a new batch
has the term `(1 - used) / used`, which then was negative. So it opened a batch of two or three seats in the last lane, where four fit. The share is now at most 1. That left none.

**A wrong guess.** We had thought that two batches were opened at times that left no room for a third.

**Test.** `RacingControllers.FillEverySeatInAnyOrder`.
