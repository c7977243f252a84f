# N2590: the lease of a late cause outlasts its stint

**Cause.** Each word's lease lasts 44 ms at least, so that a program which keeps up gets a stint's last word. The next host was asked to wait only for results. A cause is told at the stint's very end, so a program that was held up could act on it after the next host's first word.

**Fix.** The former host asks the next to wait while its program has a word whose lease outlasts the stint.

**Test.** None shows the race, since the simulation's sinks take each word at once. The cause was found by reading.
