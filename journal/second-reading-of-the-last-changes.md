# A second reading of the last changes before 0.7.0

This continues [the reading before it](second-reading-of-defaults-and-parts.md), for all changes of tests, checkers and [promises](../docs/promises.md) since ca5eda56. The reader is a language model that wrote none of them.

## Faults in the product

| Bug | What was wrong | Now |
|---|---|---|
| N3040 | Puts waited only in the zones of a displaced chain's ends and hosts, and in zones without servers. So a put could take the last trunk of a hall that lay between them, against promise 6. | Mended where sound cables do not join those zones: the whole plant then waits. |
| N3041 | A leader that stood still from 0.9 to 1.8 s after a failure woke, and revoked chains that had room, with no search. That is against promise 4. | Mended. It gets the time that a new leader gets. |
| N3042 | A protected chain loses the first frame of a new spec if the stage's process is overrunning just then. It lost none before trials could go late. | Open. It is within `gap_us`. The test's limit had been raised from 0 to 1, and 0 is back as an expected failure. |
| N3043 | The joint bound on a switch's memory let `other_bytes` drain away. But a foreign burst of equal priority shares the queue, and can come at any time. | Mended, also in both checkers. Plants that state no `other_bytes` keep their bound. |

**A first mend of N3040 failed.** It counted every zone with cables to two others as near. The campus is a ring of buildings, so all its puts waited again. With the second, none of 2,983 chains of a campus makes the whole plant wait.
A put can still take the long way round a ring from a chain whose direct trunks are full, or whose cut is not in the ledger yet.

## The two tighter bounds

**A switch's ports together: sound, with N3043 mended.** Take a port at some instant. If it has been idle in the last t, it holds only what came since. If not, its busy time began earlier, and it has sent for t more than its own bound assumes.
So it holds at most that bound, less what it sends in t, plus what came in t. The bytes that go first count once, since it is one busy time. What came to all ports came over the same cables.

**Only jitter bunches frames: sound for the queues.** A link's delay runs from a frame's last bit, and the time to send it is in the level of the port before. So frames of different sizes need no further term.
A forwarding time that depends on the size belongs in `jitter`. One margin is gone: the old lag happened to cover the frames that a switch is still forwarding, which are 625 bytes for 5 µs at 1 Gbit/s. The manual now says to allow for them in `buffer_bytes`.

All of that is argument. We played no packets beyond those of `test_port_levels`.

## Tests and checkers

| Change | Verdict |
|---|---|
| A draining fallback is judged with its own grant (N2805) | Weaker in one case, and strict again. A fallback also drains while its grant stays, and was then judged with no grant at all. |
| A hosted camera's two grants in a repair (N3024) | The checker took runs with the same start, rate and links for two pictures, and refused sound ledgers. Now the longest counts. Any other overlap is still a fault. The reader wrote this, and nobody else has read it. |
| The plant of three tests for N1502 | The joint bound made it fit, so they failed. It has 1,000 foreign bytes more, and they now show N3043 too. |
| Trials go early and late, in two tests | Rightly different: they assert the opposite rule, as strictly. |
| Five more tests of agents keep their booked times | We ran them without. One passes. Three lack only the drop or lateness that they are about. In the fifth, two words are 23.2 ms apart where it allows 20.5, as can follow an early result. |
| W15's `deliver_at_us`; N1480 for the PLC; gaps between words | Stricter. The first keeps an open bug in sight. |
| Postcards' trust, and `Starved` | Rightly different, since their rules are new. See below for the second. |
| N2743's script | Stricter: it has another scene, and the same check. |
| The seed sets and planted bugs | One planted bug more, and no set or seed less |

**Promise 6 is now kept at the price of chains.** A leader that lacks the time for its searches revokes the rest after 1.75 s, for good unless they have `readmit`, though they may have room. Before, it kept them and was late. Neither keeps both promise 4 and promise 6.
The limits of the two seconds also gained a case: where controllers often answer late, agents stay up to 0.6 s longer with one that has failed.

## The new code

| Code | Finding |
|---|---|
| Brief searches | One that misses a place could leave it to a lower priority. We lost 25 and 50 servers of a campus, and gave each refused chain a full search before the next priority's turn. None of the 220 had a place. That is one plant, and no proof. |
| A late message as ordinary traffic | It takes nothing that another chain has booked on the network: it has no mark, and its own pacer and socket. It costs both agents no more packets, but at twice the booked rate and beside the next message. Only their unbooked time covers that, and we did not measure it. |
