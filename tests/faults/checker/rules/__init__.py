"""A rule takes a history, and yields its violations.

Each module has RULES, which any record must pass. Its TIMED_RULES assume that the record lists every fault, and every
stall of the hosts.
"""
from dataclasses import dataclass


@dataclass(frozen=True)
class Violation:
    promise: str
    message: str
    stalled: bool = False  # a host that it depends on stood still for long enough to cause it
