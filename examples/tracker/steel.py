"""A strip of steel that moves past the camera by one row in each period."""
import random

ROWS_IN_VIEW = 3  # so each defect is in three pictures
LANES = 64


def row(position: int) -> bytes:
    """How dark each lane of that row is, from 0 to 255. Every other row has a defect, and half of those are faint."""
    dice = random.Random(position)
    lanes = bytearray(LANES)
    lanes[dice.randrange(LANES)] = dice.choice([0, 0, 100, 200])
    return bytes(lanes)


def in_view(encoder: int) -> range:
    return range(encoder, encoder + ROWS_IN_VIEW)
