# W13: an exported script broke the plant's own `other_bytes`

**Found by** a reviewer, which is a model, by reading.

**How it showed.** `export --linux` let 200 us of traffic pass into a card at once, which is 25,000 bytes at 1 Gbit/s. The proof allowed for one frame ahead of a reserved one, unless the plant said more.
The manual's example and our own test rings both said nothing.

**Cause.** The script never read `other_bytes`.

**Fix.** `export --linux` refuses a machine one of whose links states less than the script would let pass, and names the figure.

**Test.** `test_switch_setup.test_w13_*`. The rings of `tests/networks` now state two frames, where they stated one. Their checks are the same.

| Not chosen | Why |
|---|---|
| A burst as small as the plant states | The kernel's timers cannot keep the link full then, and the proof counts on its speed too. |
| A default of 200 us | It would change the proofs of stored chains, and cost room on hardware switches, which need none of it. |

**Cost.** A plant that left the field out must state it before its scripts can be exported again. Its chains' bounds grow by up to 200 us on each such link, as they always did in fact.
