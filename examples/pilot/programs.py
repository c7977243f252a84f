#!/usr/bin/env python3
"""The pilot's programs, such as `programs.py detect edge-1`. A frame is the strip's position and then the pixels."""
from __future__ import annotations

import json
import socket
import sys
import time

import camera
import hollowmere

SO_RCVBUFFORCE = 33
POSITION_BYTES = 8


def begin_frame(turn: hollowmere.Turn) -> tuple[int, memoryview]:
    """The strip moves three rows in a millisecond. Returns its position, and the room for the pixels."""
    position = turn.instance * 3 // 1000 % 2 ** 32
    turn.output[:POSITION_BYTES] = position.to_bytes(POSITION_BYTES, "little")
    width, height = camera.SIZES[turn.chain]
    return position, turn.output[POSITION_BYTES:POSITION_BYTES + width * height]


def take_picture(line: socket.socket, position: int, pixels: memoryview) -> None:
    line.send(camera.HEAD.pack(position, 0))
    head, have = bytearray(camera.HEAD.size), 0
    while have < len(pixels):
        size = line.recvmsg_into([head, pixels[have:]])[0]
        if camera.HEAD.unpack(head) == (position, have):
            have += size - len(head)


def source(node: str, chain: str, address: str) -> None:
    """Runs on each of the camera's hosts. The one that gets the turns triggers it, and so gets the pictures."""
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        line.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
        line.settimeout(0.1)
        line.connect((address, camera.PORT))
        for turn in hollowmere.source(node, chain):
            position, pixels = begin_frame(turn)
            early_us = turn.release_us - hollowmere.now_us()
            if early_us < -turn.period_us // 4:  # a late picture would hold up the next one too
                turn.fail()
                continue
            time.sleep(max(0, early_us) / 1e6)
            try:
                take_picture(line, position, pixels)
                turn.done(POSITION_BYTES + len(pixels))
            except OSError:
                turn.fail()


def source_without_camera(node: str, chain: str) -> None:
    for turn in hollowmere.source(node, chain):
        position, pixels = begin_frame(turn)
        pixels[:] = camera.picture(chain, position)
        turn.done(POSITION_BYTES + len(pixels))


def detect(node: str) -> None:
    for turn in hollowmere.stage(node, "detect"):
        frame, width = bytes(turn.input), camera.SIZES[turn.chain][0]
        rows, at = [], POSITION_BYTES - 1
        while (at := frame.find(camera.DEFECT, at + 1)) >= 0:
            rows.append((at - POSITION_BYTES) // width)
        turn.send(json.dumps({"position": int.from_bytes(frame[:POSITION_BYTES], "little"), "rows": rows}).encode())


def crop(node: str) -> None:
    """Cuts out eight rows around a defect that is in the middle of the picture."""
    width = camera.SIZES["top"][0]
    for turn in hollowmere.stage(node, "crop"):
        if rows := [row for row in json.loads(bytes(turn.inputs["detect"]))["rows"] if 450 <= row < 550]:
            turn.send(turn.inputs["cam-top"][POSITION_BYTES + (rows[0] - 4) * width:][:8 * width])
        else:
            turn.skip()


def plc(chain: str, address: str, port: str) -> None:
    """Runs on each of the PLC's hosts, and tells the PLC of every period."""
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        for result in hollowmere.sink("plc", chain):
            news = {"chain": chain, "instance": result.instance, "deadline_us": result.deadline_us,
                    "cause": result.cause, **json.loads(bytes(result.payload) or "{}")}
            line.sendto(json.dumps(news).encode(), (address, int(port)))


def archive() -> None:
    for result in hollowmere.sink("archive", "top"):
        if not result.cause:
            print(result.instance, bytes(result.payload).count(camera.DEFECT), flush=True)


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
