# N137: a command gave up in a second while two controllers worked

**Found by** an independent tester that is a model, on 0.3.0. With one controller down and 10% loss, 6 to 14 of 500 commands said that none could be
reached.

**Cause.** An attempt whose first packet was lost was left because another controller had answered a probe, and then counted as one that was turned
down.

**Fix.** A call that has been moved knows that somebody is there, and keeps its whole patience.

**Test.** `test_client.test_a_lost_first_packet_is_no_sign_that_nobody_is_there`, where a full backlog drops the packet. In the original script, with its
lossy namespace, 0 of 500 commands gave up.
