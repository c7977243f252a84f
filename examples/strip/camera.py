"""The source: draws each picture straight into the shared memory."""
import hollowmere
import steel

for turn in hollowmere.source("camera", "strip"):
    steel.draw(turn.instance, steel.picture_in(turn.output))
    turn.done(len(turn.output))
