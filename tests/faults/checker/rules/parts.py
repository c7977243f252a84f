"""The eighth promise for triggered chains: what their sources have pushed, and what their sinks have heard."""
from collections import defaultdict

from checker.rules import Violation
from checker.rules.programs import PROMISE, WAKING_US


def _words(history):
    """Each process of a sink with its words, each with its part's place among the pushes, or None."""
    places, stays = defaultdict(dict), defaultdict(list)
    for push in sorted(history.entries["push"], key=lambda push: push["taken_us"]):
        places[push["chain"]].setdefault(push["tag"], len(places[push["chain"]]))
    for word in history.entries["part"]:
        stays[word["chain"], word["node"], word["pid"]].append((places[word["chain"]].get(word["tag"]), word))
    return stays.values()


def _name(word):
    return f"part {word['tag']} of {word['chain']} on {word['node']}"


def parts_have_their_own_results_in_time(history):
    for place, word in (one for stay in _words(history) for one in stay):
        if place is None:
            yield Violation(PROMISE, f"{_name(word)} was never pushed")
        elif not word["cause"] and word["content"] != word["tag"]:
            yield Violation(PROMISE, f"{_name(word)} has the result of {word['content']}")
        elif not word["cause"] and word["age_us"] > word["deadline_us"] + WAKING_US:
            yield Violation(PROMISE, f"{_name(word)} counts as in time after {word['age_us']} us")


def each_part_has_one_word_in_order(history):
    """Or the next word counts it as skipped. That holds while the agents of its source and its sink live."""
    for stay in _words(history):
        known = [(place, word) for place, word in stay if place is not None]
        for (before, _), (place, word) in zip(known, known[1:]):
            if place != before + 1 + word["skipped"]:
                yield Violation(PROMISE, f"{_name(word)} is {place - before} on, and skips {word['skipped']}")


RULES = [parts_have_their_own_results_in_time, each_part_has_one_word_in_order]
TIMED_RULES = []
