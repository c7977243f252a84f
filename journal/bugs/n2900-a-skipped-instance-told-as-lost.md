# N2900: a skipped instance was told as lost (open)

**It showed** once, in seed 777 of the simulation with five controllers, on a commit between ca5eda56 and e6344168. Later commits changed that seed's course, and it passes now. Nothing was mended.

A move of an attached chain was armed, the leader died, and the camera's line stopped. The agents heard of the trial 180 ms after its instant.
The sink was told `lost` of the one skipped instance at which its words changed from the old grant's times to the new one's, and `nothing` of those around it. No frame was lost. The cause is not traced.
