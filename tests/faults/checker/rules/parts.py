"""The eighth promise for triggered chains: what their sources have pushed, and what their sinks have heard."""
from collections import defaultdict
from itertools import pairwise

from checker.rules import Violation
from checker.rules.programs import PROMISE, WAKING_US


def _parts(history):
    """By chain and tag, in the order of their triggers: each host's answer, or None if its source never got one."""
    parts = defaultdict(lambda: defaultdict(dict))
    for push in sorted(history.entries["push"], key=lambda push: (push["taken_us"], push["is_taken"] is not None)):
        parts[push["chain"]][push["tag"]][push["host"]] = push["is_taken"]
    return parts


def _words(history):
    """Those of each sink's device, from all its hosts, in the order in which its programs got them."""
    words = defaultdict(list)
    for word in sorted(history.entries["part"], key=lambda word: word["at"]):
        words[word["chain"], word["node"]].append(word)
    return words.values()


def _name(word):
    return f"part {word['tag']} of {word['chain']} on {word['node']}, at {word['at']:.2f},"


def one_host_takes_each_part(history):
    for chain, parts in _parts(history).items():
        for tag, answers in parts.items():
            history.cases["parts that a host took"] += any(answers.values())
            if sum(map(bool, answers.values())) > 1:
                yield Violation(PROMISE, f"part {tag} of {chain} was taken on {sorted(answers)}")


def parts_have_their_own_results(history):
    parts = _parts(history)
    for word in history.entries["part"]:
        history.cases[f"parts: {word['cause'] or 'good'}"] += 1
        if word["tag"] not in parts[word["chain"]]:
            yield Violation(PROMISE, f"{_name(word)} was never pushed")
        elif not word["cause"] and word["content"] != word["tag"]:
            yield Violation(PROMISE, f"{_name(word)} has the result of {word['content']}")


def late_parts_say_so(history):
    for word in history.entries["part"]:
        if not word["cause"] and word["late_us"] > WAKING_US:
            yield Violation(PROMISE, f"{_name(word)} is {word['late_us']} us late, and does not say so")


def each_part_has_one_word_in_order(history):
    """Or the next word counts it as skipped, or says that nobody knows how many are."""
    parts = _parts(history)
    for words in _words(history):
        answers = list(parts[words[0]["chain"]].values())
        places = {tag: place for place, tag in enumerate(parts[words[0]["chain"]])}
        known = [(places[word["tag"]], word) for word in words if word["tag"] in places]
        for (before, last), (place, word) in pairwise([(-1, None), *known]):
            between = [set(one.values()) for one in answers[before + 1:place]]
            least, most = sum(True in one for one in between), sum(one != {False} for one in between)
            history.cases["parts that were counted as skipped"] += word["skipped"]
            if last and word["may_have_skipped"]:
                history.cases["words after an unknown number of parts"] += 1
                history.cases["parts that were missed there"] += max(0, least - word["skipped"])
            elif last and last["host"] != word["host"]:
                history.cases["counts that went on at a sink's next host"] += 1
            if place <= before:
                yield Violation(PROMISE, f"{_name(word)} came after part {last['tag']}")
            elif word["skipped"] > most or (word["skipped"] < least and not word["may_have_skipped"]):
                yield Violation(PROMISE, f"{_name(word)} skips {word['skipped']}, and follows {least} without a word")


RULES = [one_host_takes_each_part, parts_have_their_own_results, each_part_has_one_word_in_order]
TIMED_RULES = [late_parts_say_so]
