# N1250: racing controllers once left a seat empty

**Open, and not traced.** `test_controllers_that_race_for_seats_fill_every_one` sends 15 puts at once to three controllers, for 12 seats in batches.
Under ASan, at a host load of about 55 on 32 cores, one run admitted 11 and refused 4. The test kept neither the refusals' reasons nor the ledger.

The same puts, sent again and again to clusters that stayed up, filled every seat in 91 rounds of the release build and 43 under ASan. The failed run had a new cluster.
One guess is that a refusal rested on room which another plan held, and then lost in the log. Another is that two batches were opened at times that left no room for a third.
