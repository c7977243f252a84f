"""The stage of the hand-over, in Python."""
import hollowmere

for turn in hollowmere.stage("edge", "echo"):
    turn.output[:8] = turn.input[:8]
    turn.output[8:] = turn.input[-8:]
    turn.done(16)
