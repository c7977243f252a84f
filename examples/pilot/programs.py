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
    position = turn.instance * 3 // 1000
    turn.output[:POSITION_BYTES] = position.to_bytes(POSITION_BYTES, "little")
    width, height = camera.SIZES[turn.chain]
    return position, turn.output[POSITION_BYTES:POSITION_BYTES + width * height]


def take_picture(line: socket.socket, position: int, pace_kbps: int, pixels: memoryview) -> None:
    """Packets may overtake each other on Linux bridges, so each says where it belongs."""
    line.send(camera.TRIGGER.pack(position, pace_kbps))
    packet, have = memoryview(bytearray(camera.WIRE_BYTES)), 0
    while have < len(pixels):
        part = packet[camera.HEAD.size:line.recv_into(packet)]
        its_position, offset = camera.HEAD.unpack_from(packet)
        if its_position == position:
            pixels[offset:offset + len(part)] = part
            have += len(part)


def source(node: str, chain: str, address: str) -> None:
    """Runs on each of the camera's hosts. The one that gets the turns triggers it, and so gets the pictures."""
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        line.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
        line.settimeout(0.03)
        line.connect((address, camera.PORT))
        for turn in hollowmere.source(node, chain):
            position, pixels = begin_frame(turn)
            early_us = turn.release_us - hollowmere.now_us()
            if early_us < -turn.period_us // 4:  # a late picture would hold up the next one too
                turn.fail()
                continue
            time.sleep(max(0, early_us) / 1e6)
            try:
                take_picture(line, position, turn.pace_kbps, pixels)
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


def track(node: str) -> None:
    """A defect is in about ten pictures. The state is the place on the strip of the last one that was rejected."""
    for turn in hollowmere.stage(node, "track"):
        found, last = json.loads(bytes(turn.input)), int.from_bytes(turn.state, "little")
        fresh = [place for row in found["rows"] if (place := found["position"] + row) > last]
        turn.keep(max(fresh, default=last).to_bytes(8, "little"))
        turn.send(json.dumps({**found, "reject": fresh}).encode())


def crop(node: str) -> None:
    """Cuts out eight rows around a defect that is in the middle of the picture."""
    width = camera.SIZES["top"][0]
    for turn in hollowmere.stage(node, "crop"):
        if rows := [row for row in json.loads(bytes(turn.inputs["detect"]))["rows"] if 450 <= row < 550]:
            turn.send(turn.inputs["cam-top"][POSITION_BYTES + (rows[0] - 4) * width:][:8 * width])
        else:
            turn.skip()


def plc(sink: str, chain: str, address: str, port: str) -> None:
    """Runs on the PLC's host, and tells the PLC of every period."""
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        for result in hollowmere.sink(sink, chain):
            news = {"chain": chain, "instance": result.instance, "deadline_us": result.deadline_us,
                    "cause": result.cause, "skipped": result.skipped, **json.loads(bytes(result.payload) or "{}")}
            line.sendto(json.dumps(news).encode(), (address, int(port)))


def archive() -> None:
    for result in hollowmere.sink("archive", "top"):
        if not result.cause:
            print(result.instance, bytes(result.payload).count(camera.DEFECT), flush=True)


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
