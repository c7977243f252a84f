# N3060: a move lost one cycle as `no_grant`

**Open, and seen once.** `test_faults.test_five_controllers` failed in a run of CI that shared its machine, at a load of about 70.

All five controllers had restarted 1.4 s before. A simulated chain then moved to another camera and another PLC, and its sink counted one cycle as `no_grant`. No fault lay on either path.
No agent on them waited for a core for over 30 ms, but the controllers waited for up to 0.8 s in all.

| Step | ms |
|---|---|
| The put | 0 |
| The new grant is active, and the old one drains | 170 |
| The old camera's agent confirms | 349 |
| The old grant is removed, with a deadline of 31.5 ms | 392 |

A simulated frame gets that cause in two ways: its slots were full, or they lay after its grant's removal. Two retired chains had held the new grant's slots, and both had drained 0.6 s earlier.
So my guess is the second. `note_stops` takes the leader's time at the confirmation for the source's last release. That allows for no difference between their clocks, and the leader had just taken its time anew from the agents while it was starved.
The record has no list of misses, so it cannot tell which grant the frame was on. Neither that function nor the simulated dataplane had changed since the last run that passed.

There is no test. To try the guess, step the leader's clock back by 15 ms in a script, just before a source confirms the end of a move.
