# N1330: after a loss of power, a state can be that of another turn

**Open.** Found by reading, while designing [the witnesses](../state-witnesses.md). No seed has shown it. `Keepers.N1330*` does, and is marked as expected to fail.

Two turns can begin with one state: two copies of a stage, or two frames of which one overtakes the other. The sink hears one of them.
The next return of the state tells the witnesses which. If the sink's machine dies before that, they go by a rule: the later deadline, and then the greater name.

The keeper follows the same rule for copies, but waits for the preferred one only for half of the time that it has to spare. Of overtaking frames it takes the first.
In such a period the witnesses would name the wrong turn, and nobody is told. Both states have the same parent, so a counter does not repeat.

To close it, the keeper would have to tell a witness before it tells the sink, which is a round trip that no grant has booked.
