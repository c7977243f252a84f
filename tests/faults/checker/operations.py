"""A client's request over all its attempts, and the changes that it asks for."""
from dataclasses import dataclass, field
from typing import Optional
from urllib.parse import parse_qs, unquote, urlsplit

from checker.statuses import unix

ABORTS = ("no_result", "path_failed", "undone", "cancelled", "superseded")


def is_decision(code):
    return code in (200, 202, 400, 404, 409, 412)


@dataclass
class Change:
    """One put or retire, alone or in a changeover, over all its attempts."""
    operation: "Operation"
    id: str
    spec: Optional[dict]  # None for a retire
    accepted: list = field(default_factory=list)  # the statuses that came as answers
    refused: list = field(default_factory=list)  # the errors that came as answers
    aborted: list = field(default_factory=list)  # except those of a put that waited: it was made, and then aborted

    def may_take_effect(self):
        operation = self.operation
        could = self.accepted or self.aborted or operation.was_in_doubt
        return not operation.dry_run and not self.refused and bool(could)

    def __str__(self):
        return f"op {self.operation.number} ({'put' if self.spec else 'retire'} {self.id})"


class Operation:
    def __init__(self, attempts):
        first = attempts[0]
        url = urlsplit(first["path"])
        self.attempts = attempts
        self.number, self.method, self.start = first["op"], first["method"], first["start"]
        self.if_match, self.body, self.path = first["if_match"], first["body"], url.path
        self.query = parse_qs(url.query)
        self.key = first["key"]
        self.dry_run = "dry_run" in self.query
        self.id = unquote(url.path.split("/")[3]) if url.path.startswith("/v1/chains/") else None
        self.is_changeover = (self.method, self.path) == ("POST", "/v1/changeovers")
        at = self.body.get("at") if self.is_changeover else unquote(url.path.partition("/v1/changeovers/")[2])
        self.at = unix(at) if at else None  # that it is set for, or cancels
        self.atomic = self.is_changeover and bool(self.at or self.body["atomic"])
        self.answers = [attempt for attempt in attempts if is_decision(attempt["code"])]
        self.answer = self.answers[0] if self.answers else None
        self.was_in_doubt = any(attempt["code"] is None or attempt["code"] >= 500 for attempt in attempts)
        self.changes = self._changes()

    def _changes(self):
        if self.is_changeover:
            changes = [Change(self, item.get("id") or item["chain"]["id"], item.get("chain"))
                       for item in self.body["changes"]]
        elif self.id and self.method != "GET":
            changes = [Change(self, self.id, self.body)]
        else:
            return []
        for answer in self.answers:
            reply = answer["reply"]
            results = reply["results"] if answer["code"] == 200 and not self.id else [reply] * len(changes)
            for change, result in zip(changes, results, strict=True):
                if answer["code"] == 200 and "state" in result:
                    change.accepted.append(result)
                elif self.method == "PUT" and "wait" in self.query and result.get("reason") in ABORTS:
                    change.aborted.append(result)
                elif answer["code"] != 200 or result.get("status") not in (429, 503):
                    change.refused.append(result)
                else:
                    self.was_in_doubt = True
        return changes

    def __str__(self):
        return f"op {self.number} ({self.method} {self.path})"
