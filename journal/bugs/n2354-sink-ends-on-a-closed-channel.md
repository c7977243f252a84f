# N2354: the OPC UA sink ended once on a closed channel

**Found by** `test_n1705_*`, once, on a busy machine. About 0.6 s into a pause of the server, the sink exited with `BadSecureChannelClosed`. It should have waited for two seconds.

**Not reproduced.** Over 400 pauses, half of them with the sink of 0.6.0, ended no sink. Nor did 60 pauses with a rule that was to drop the write before them.

**A guess.** The time fits a write that was taken back, and a read that then met the closed channel. A read can do no harm twice, so it is now repeated on a new channel, as it was for a lost session. Nothing shows that this was the cause.
