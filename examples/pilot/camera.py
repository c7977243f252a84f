#!/usr/bin/env python3
"""Stands in for a camera that knows nothing of Hollowmere. Each trigger gets one picture, as paced UDP packets.

The trigger also sets the pace, as a write to a GigE Vision camera's packet delay would.

usage: camera.py CHAIN ADDRESS
"""
from __future__ import annotations

import os
import socket
import struct
import sys
import time

PORT = 3956
SHRINK = int(os.environ.get("PILOT_SHRINK", 1))  # pictures are narrower, and links slower, by this factor
SIZES = {"top": (1920 // SHRINK, 1080), "line": (4096 // SHRINK, 512)}  # pixels across and along the strip
TRIGGER = struct.Struct("<QI")  # the strip's position, and the pace in kbit/s
HEAD = struct.Struct("<QI")  # the strip's position, and where in the picture the packet belongs
PIXELS_IN_A_PACKET = 9000 - 28 - HEAD.size
WIRE_BYTES = 9042
SEND_WINDOW_S = 2000e-6  # as in plant.yaml; a script cannot pace as exactly as hardware
PITCH = 700  # rows from one defect to the next
STEEL, DEFECT = 180, 0


def defects(chain: str, position: int) -> list[int]:
    """The rows in which the picture has one."""
    return list(range(-position % PITCH, SIZES[chain][1], PITCH))


def picture(chain: str, position: int) -> bytearray:
    width, height = SIZES[chain]
    pixels = bytearray([STEEL]) * (width * height)
    for row in defects(chain, position):
        pixels[row * width + 80] = DEFECT
    return pixels


def serve(chain: str, address: str) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        line.bind((address, PORT))
        due = 0.0
        while True:
            trigger, host = line.recvfrom(TRIGGER.size)
            position, pace_kbps = TRIGGER.unpack(trigger)
            gap_s = WIRE_BYTES * 8e-3 / pace_kbps
            pixels = memoryview(picture(chain, position))
            for offset in range(0, len(pixels), PIXELS_IN_A_PACKET):
                if (early_s := due - SEND_WINDOW_S - time.monotonic()) > 0:
                    time.sleep(early_s)
                line.sendmsg([HEAD.pack(position, offset), pixels[offset:offset + PIXELS_IN_A_PACKET]], [], 0, host)
                due = max(due, time.monotonic()) + gap_s


if __name__ == "__main__":
    serve(*sys.argv[1:])
