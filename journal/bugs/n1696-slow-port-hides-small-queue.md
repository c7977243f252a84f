# N1696: `check-network` passed a slow port with a small queue

**Found by** an independent tester, which is a model.

**How it showed.** A port with 88% of its speed and 80% of its queue was called sound.

**Cause.** Any speed above 60% passed, and a wait was turned into bytes at the declared speed.

**Fix.** The round that fills a switch's queue bounds the port's speed from above: senders can only fall behind their pace, so the packets sent give the shortest time for which the port was busy. A port that is more than 4% below what can be booked is a fault, and the queue's size uses that speed.

**Test.** `test_check_network.test_n1696_*`.

**A wrong guess.** The speed that the table prints is no basis for a limit. It divides by the whole round, and read 79 for 88 Mbit/s.

**Left.** A host's own card has no such round, and is a fault only below 60%.
