"""Each chain's share in each change that was open for a while, as its statuses tell of it."""
from dataclasses import dataclass, field
from typing import Optional

from checker.statuses import is_given_up, is_live, is_waiting

MADE, UNDONE = "made", "undone"


@dataclass
class Share:
    change_id: int
    spec: Optional[dict]  # None for a retire
    statuses: list = field(default_factory=list)  # in which the chain is in the change
    old_spec: Optional[dict] = None  # the committed one, which an abort brings back
    end: Optional[dict] = None  # the first status in which it no longer is

    def is_set(self, status):
        """For a time that is still to come."""
        return status.get("next", {}).get("change_id") == self.change_id

    def is_shown(self, status):
        """The status has the share's spec or its retirement, though the change is not committed."""
        if status.get("change_id") != self.change_id or self.is_set(status):
            return False
        return self.is_met(status)

    def is_met(self, status):
        return _spec_in_force(status) == self.spec

    def __str__(self):
        return f"change {self.change_id} of {self.statuses[0]['id']}"


def _spec_in_force(status):
    return None if is_given_up(status) or is_waiting(status) else status["spec"]


class Shares:
    def __init__(self, chains):
        self.all = []
        self.shown_at, self.ended_at = {}, {}  # by revision: a share, and a list of them
        for statuses in chains.values():
            self._follow(statuses)

    def _follow(self, statuses):
        known, current, committed = set(), [], None
        for status in statuses:
            revision, following = status["revision"], status.get("next", {})
            for change_id, spec in [(following.get("change_id"), following.get("spec")),
                                    (status.get("change_id"), _spec_in_force(status))]:
                if change_id and change_id not in known:
                    known.add(change_id)
                    current.append(Share(change_id, spec))
                    self.all.append(current[-1])
            for share in current:
                share.old_spec = committed
                if share.is_shown(status):
                    self.shown_at[revision] = share
                if share.is_shown(status) or share.is_set(status):
                    share.statuses.append(status)
                else:
                    share.end = status
                    self.ended_at.setdefault(revision, []).append(share)
            current = [share for share in current if not share.end]
            if revision not in self.shown_at:
                committed = _spec_in_force(status)

    def fate(self, share):
        """MADE or UNDONE. None if it is open, or if the chain has left the change by a retire or for a newer change."""
        end = share.end
        if not end or end["revision"] in self.shown_at or share.spec == share.old_spec:
            return None
        if share.is_met(end):
            return MADE if share.is_shown(share.statuses[-1]) else None
        return UNDONE if share.old_spec and _spec_in_force(end) == share.old_spec else None

    def goes_back(self, before, status):
        """The status before had a spec or a retirement that was not committed, and this one has the committed spec."""
        share = before and self.shown_at.get(before["revision"])
        return bool(share) and share.end is status and status["spec"] == share.old_spec

    def ended_adds(self, status):
        """The shares that the status ends, of a chain that was not in force without them."""
        return [share for share in self.ended_at.get(status["revision"], [])
                if share.spec and not share.old_spec and not is_live(status)]
