# N2123: a grant that awaited its room went on waiting when its chain was out

**Found by** a developer, who read the fix of [U3](u3-freed-room-used-twice.md) again and wrote a script for it.

**How it showed.** One agent was not heard after a restore, so a drain's new grant waited. The old grant's node then died. The chain had a place, and so got no other, but stayed `displaced` for as long as the agent was not heard.
Since [N2124](n2124-no-move-after-a-restore.md) a drain waits only for freed room, as it did in 0.5.0, and the test has it wait for that.

**Cause.** An agent starts such a grant only for a chain that is out, and learned that only with the grant's first installation.

**Fix.** The feed installs the grant again when its chain goes out, and the agent then starts it unmarked. An agent of 0.5.0 goes on waiting.

**Test.** `PacedAfterARestore.N2123*`.
