"""One host's programs of one role for triggered_line.py. They record each push and each word.

Each of a camera's hosts pushes every part. They agree on the parts, since those follow from this machine's clock.
"""
import json
import os
import random
import sys
import threading
import time
from functools import partial
from pathlib import Path

import hollowmere
from checker.record import Record, now

RECIPES = [None, "a", "b"]
SPREAD_US = 15_000


def run_source(note, spec):
    source = hollowmere.source(spec["source"], spec["id"])
    burst = spec["trigger"]["burst"]
    every_us = burst * spec["trigger"]["min_gap_us"] + SPREAD_US
    while True:
        number = hollowmere.now_us() // every_us + 1
        chance = random.Random(f"{spec['id']} {number}")
        first_us = number * every_us + chance.randrange(SPREAD_US)
        source.next(max(0, first_us - hollowmere.now_us()) / 1e6)
        for index in range(chance.randint(0 if chance.random() < 0.3 else 1, burst)):
            tag, taken_us, recipe = f"{number}.{index}", first_us + index, chance.choice(RECIPES)
            time.sleep(max(0, taken_us - hollowmere.now_us()) / 1e6)
            push = partial(note, "push", chain=spec["id"], tag=tag, taken_us=taken_us)
            push(is_taken=None)
            frame = json.dumps([tag, recipe or "plain"]).encode().ljust(chance.randint(64, spec["bytes"]))
            is_taken = source.push(frame, taken_us, tag.encode(), recipe)
            # An agent that has stopped answering may still take it.
            if is_taken or not source.problem:
                push(is_taken=is_taken)


def run_stage(host):
    for turn in hollowmere.stage(host, "m"):
        tag, recipe = json.loads(bytes(turn.input))
        turn.send(tag.encode() if (turn.tag.decode(), turn.params) == (tag, recipe) else b"another")


def run_sinks(note, specs):
    sinks = {hollowmere.sink(spec["sink"], spec["id"]): spec["sink"] for spec in specs}
    for sink, word in hollowmere.Group(sinks):
        # A program that stalls just here must not seem to act after the next host's.
        at, late_us = now(), hollowmere.now_us() - word.deadline_us
        at = at if word.may_act() else at - (hollowmere.now_us() - word.release_us) / 1e6
        note("part", at=at, node=sinks[sink], chain=word.chain, tag=word.tag.decode(), cause=word.cause,
             skipped=word.skipped, may_have_skipped=word.may_have_skipped, content=bytes(word.payload).decode(),
             late_us=late_us)


def main(folder, host, role, specs):
    note = partial(Record(Path(folder, f"{host}-{role}-{os.getpid()}.jsonl")).add, host=host)
    if role == "stage":
        run_stage(host)
    if role == "sink":
        run_sinks(note, json.loads(specs))
    for spec in json.loads(specs):
        threading.Thread(target=run_source, args=[note, spec]).start()


if __name__ == "__main__":
    main(*sys.argv[1:])
