"""A GigE Vision camera on 127.0.0.1, with the registers of Aravis's fake one and quirks that this lacks.

It keeps to its packet delay, and each picture begins with the time of its exposure. It prints each picture and delay.
After SIGUSR1 the network loses the answer to one trigger, and after SIGUSR2 one picture's leader.
"""
import argparse
import ctypes
import os
import signal
import socket
import struct
import threading
import time

parser = argparse.ArgumentParser()
parser.add_argument("--ticks", type=int, default=10**9, help="the frequency of its clock")
parser.add_argument("--readout-ms", type=int, default=0, help="between the exposure and the first packet")
parser.add_argument("--drop", type=int, nargs="*", default=[], help="the pictures that the network loses")
parser.add_argument("--ids-anew", action="store_true", help="number the pictures from 1 at each start")
parser.add_argument("--clock", action="store_true", help="stamp the pictures by a clock of its own")
parser.add_argument("--queues", action="store_true", help="obey triggers that come while it is busy")
parser.add_argument("--burst", type=int, default=1, help="take so many pictures at a time, 2 ms apart")
parser.add_argument("--chunks", action="store_true", help="end each picture with a counter and the state of its inputs")
QUIRKS = parser.parse_args()
ADDRESS = "127.0.0.1"
ARAVIS = ctypes.CDLL("libaravis-0.8.so.0")
WIDTH, HEIGHT, ACQUIRING, FRAME_US, TRIGGER_MODE, TRIGGER, EXPOSURE_US = 0x100, 0x104, 0x124, 0x138, 0x300, 0x30c, 0x120
TICKS, PORT, PACKET_SIZE, PACKET_DELAY, DESTINATION = 0x940, 0xd00, 0xd04, 0xd08, 0xd18
PRIVILEGE, HEARTBEAT_MS, ACCESS_DENIED = 0xa00, 0x938, 0x8006
LINK_MBPS, END = 1000, time.monotonic() + 150

ARAVIS.arv_fake_camera_new.restype = ctypes.c_void_p
raw = ctypes.create_string_buffer(0x20000)
ARAVIS.arv_fake_camera_read_memory(ctypes.c_void_p(ARAVIS.arv_fake_camera_new(b"1")), 0, len(raw), raw)
memory, triggered = bytearray(raw), threading.Event()
CHUNKS = {"ChunkCounterValue": 1, "ChunkLineStatusAll": 2}
if QUIRKS.chunks:
    url, xml_at = memory[0x200:0x400].partition(b"\0")[0].rpartition(b";")[0], 0x10000
    nodes = "".join(f'<IntReg Name="{name}"><Address>0</Address><Length>4</Length><AccessMode>RO</AccessMode>'
                    f'<pPort>Port{chunk}</pPort><Cachable>NoCache</Cachable><Endianess>BigEndian</Endianess></IntReg>'
                    f'<Port Name="Port{chunk}"><ChunkID>{chunk}</ChunkID></Port>' for name, chunk in CHUNKS.items())
    xml = memory[xml_at:].partition(b"</RegisterDescription>")[0] + nodes.encode() + b"</RegisterDescription>"
    memory[xml_at:xml_at + len(xml)], memory[0x200:0x400] = xml, (url + b";%x" % len(xml)).ljust(0x200, b"\0")
started, triggers, losses = threading.Event(), [], set()
signal.signal(signal.SIGUSR1, lambda *_: losses.add("answer"))
signal.signal(signal.SIGUSR2, lambda *_: losses.add("leader"))
struct.pack_into(">I", memory, HEARTBEAT_MS, 3000)
struct.pack_into(">I", memory, TICKS, QUIRKS.ticks)


def say(line):
    """One write, since two threads use it."""
    os.write(1, f"{line}\n".encode())


def register(address):
    return struct.unpack_from(">I", memory, address)[0]


def stream():
    out, block = socket.socket(type=socket.SOCK_DGRAM), 0
    while time.monotonic() < END:
        if register(TRIGGER_MODE):
            if not triggers and not triggered.wait(0.05):
                continue
            triggered.clear()
            if QUIRKS.queues and not triggers:
                continue
        elif block % QUIRKS.burst:
            time.sleep(0.002)
        else:
            time.sleep(-time.monotonic() % (register(FRAME_US) / 1e6))
        if not register(ACQUIRING):
            continue
        if started.is_set() and QUIRKS.ids_anew:
            started.clear()
            block = 0
        exposed_us, block = int(time.monotonic() * 1e6), block % 0xffff + 1
        exposed_us = triggers.pop(0) if triggers else exposed_us
        say(f'{{"block": {block}, "exposed": {exposed_us}}}')
        if block in QUIRKS.drop:
            continue
        time.sleep(register(EXPOSURE_US) / 1e6 + QUIRKS.readout_ms / 1000)
        picture = struct.pack("<q", exposed_us).ljust(register(WIDTH) * register(HEIGHT), b"\0")
        if QUIRKS.chunks:
            picture = picture[:-24] + struct.pack(">6I", 7000 + block, 1, 4, block % 3, 2, 4)
        room = (register(PACKET_SIZE) & 0xffff) - 36
        stamp = (exposed_us + 10**9) * QUIRKS.ticks // 10**6 if QUIRKS.clock else 0
        parts = [(1, struct.pack(">HHQIII12x", 0, 0x4001 if QUIRKS.chunks else 1, stamp, 0x01080001, register(WIDTH),
                                 register(HEIGHT))),
                 *((3, picture[at:at + room]) for at in range(0, len(picture), room)),
                 (2, struct.pack(">HHI", 0, 1, register(HEIGHT)))]
        due, to = time.monotonic(), (socket.inet_ntoa(memory[DESTINATION:][:4]), register(PORT) & 0xffff)
        if to[1] == 0:  # the stream was closed during the exposure
            continue
        for number, (kind, body) in enumerate(parts):
            time.sleep(max(0, due - time.monotonic()))
            if kind == 1 and "leader" in losses:
                losses.remove("leader")
                say(f'{{"without_leader": {exposed_us}}}')
                continue
            out.sendto(struct.pack(">HHI", 0, block, kind << 24 | number) + body, to)
            if kind == 1:
                say(f'{{"leader_sent": {int(time.monotonic() * 1e6)}, "of": {exposed_us}}}')
            due += (len(body) + 36 + 42) * 8e-6 / LINK_MBPS + register(PACKET_DELAY) / register(TICKS)


control = socket.socket(type=socket.SOCK_DGRAM)
control.bind((ADDRESS, 3956))
control.settimeout(150)
threading.Thread(target=stream, daemon=True).start()
say("ready")
owner, heard_at = None, 0.0
while time.monotonic() < END:
    packet, sender = control.recvfrom(2000)
    command, _, number, address = struct.unpack_from(">HHHI", packet, 2)
    if owner and (time.monotonic() > heard_at + register(HEARTBEAT_MS) / 1000 or not register(PRIVILEGE)):
        owner = None
        for cleared in PRIVILEGE, ACQUIRING:
            memory[cleared:cleared + 4] = bytes(4)
    if not owner and command == 0x82 and address == PRIVILEGE:
        owner = sender
        say("new owner")
    if sender == owner:
        heard_at = time.monotonic()
    elif command not in (0x80, 0x84):
        control.sendto(struct.pack(">HHHHI", ACCESS_DENIED, command + 1, 4, number, 0), sender)
        continue
    if command == 0x80:
        answer = memory[address:address + 4]
    elif command == 0x84:
        answer = packet[8:12] + memory[address:address + struct.unpack_from(">H", packet, 14)[0]]
    else:
        memory[address:address + len(packet) - 12] = packet[12:]
        answer = struct.pack(">I", 1)
        if address == ACQUIRING and register(ACQUIRING):
            started.set()
            say("started")
        elif address == ACQUIRING:
            say("stopped")
        if address == HEARTBEAT_MS:
            say(f'{{"heartbeat_ms": {register(HEARTBEAT_MS)}}}')
        if address == TRIGGER:
            if QUIRKS.queues:
                triggers.append(int(time.monotonic() * 1e6))
            triggered.set()
            if "answer" in losses:
                losses.remove("answer")
                say("unanswered")
                continue
        if address == PACKET_DELAY:
            say(f'{{"delay_ns": {register(PACKET_DELAY) * 10**9 // register(TICKS)}}}')
    control.sendto(struct.pack(">HHHH", 0, command + 1, len(answer), number) + answer, sender)
