# N1506: a retire and a put of one chain ended the quorum

**Found by.** An independent tester, which is a model.

**How it showed.** An atomic changeover retired and then put a chain whose room an open change had taken. A check failed in the leader, and then in the next.

**Cause.** The chain's rests were listed once for each step that named it, and so released twice. Requests with `make_room` used the same list.

**Fix.** One wish speaks for each chain (`Wish::is_last_word`), and only that one takes its old room.

**Test.** `KeptRoom.N1506…` aborted without the fix.
