# N1108: a what-if saw a way that no tree has

Found by a trial of the manual on a ring of three switches.

**Symptom.** `what-if --all` said that a chain lacked room on another way, in an empty plant.

**Cause.** It went by the cables. A hosted device is in one tree, which had no way to a host.

**Fix.** Such a device counts as lost (`repair/what_if.cpp`).

**Test.** `HostedAcrossATrunk.HasNoWayAroundItInAWhatIf`.
