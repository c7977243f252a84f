# N1614: frames that hang a model followed the other chains from node to node

**Found by** an independent tester, which is a model.

**It showed** with four chains on one of three copies. One camera's frames took 1.5 s each. All four went through nine places together in 28 s, beside two idle nodes.

**Cause.** A suspect was barred only from the copies that others had already. One repair placed all four, and chose the same node for each.

**Fix.** The planner prices a copy on which a suspect would meet another chain, whichever of the two is placed first (`planner/suspects.h`). A draft that meets one is planned again in the merge. It is a price and no bar, so nobody is revoked for it.

**Not built.** The judge could name one copy for the suspect. It knows nothing of room or paths, so an innocent suspect would be revoked beside its place.

**Test.** `OneRepairKeepsASuspectApartFromTheOtherChainsWhicheverComesFirst` in `tests/repair/programs_test.cpp`. In one run of the tester's script the others lost 18 frames, where they had lost 222.

**Cost.** After a busy model is killed, the chains that it had in hand are spread over more copies. A large round keeps its drafts without that check.
