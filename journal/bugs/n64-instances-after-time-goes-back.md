# N64: instances came twice when plant time went back

**Found by** the simulation, in seed 160005121, which was listed as U2.

**How it showed.** All controllers restarted with useless wall clocks, and only one agent still knew the time. It went back 3.5 s, and a camera got its instances again.

**Cause.** A step of time made the carrier forget what it had served, and a new process knew nothing of it.

**Fix.** The carrier keeps the plant time of its last turn or word in a mapped file, and serves nothing until plant time has passed that (`carrier/time_reached.h`). A jump of its own clock is left out of that time, or one faulty clock would silence its chains for as long as the jump.

**Test.** `TimeGoesBack.AndNoCameraOrPlcGetsAnInstanceAgain`.

**Cost.** The line is silent for as long as time went back. Each agent with programs has one more small file beside their socket.

**What is left.** The file does not outlast a boot, so [a coarser one on the disk](n64-plant-time-goes-back.md#the-disks-remember-too) came later. A step of over ten minutes is not waited for. Believing the one agent would have avoided the step, but no agent's clock may move plant time.
