"""The stage: answers with four 16-bit numbers for each defect. Its argument is the edge node that it runs on."""
import struct
import sys

import hollowmere
import steel

steel.find_defects(steel.picture_in(bytearray(steel.HEIGHT * steel.WIDTH)))  # the first call is slow
for turn in hollowmere.stage(sys.argv[1], "find-defects"):
    turn.send(b"".join(struct.pack("4H", *box) for box in steel.find_defects(steel.picture_in(turn.input))))
