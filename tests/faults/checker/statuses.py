"""What a status says."""
from datetime import datetime

OVER = ("revoked", "retired")
STATUS_FIELDS = ("id", "state", "revision", "spec", "grants", "reason", "message", "fallbacks", "exposed", "gap_us",
                 "protection_missing", "standby_missing", "degraded", "unheard", "next", "without", "failed_change",
                 "reserved", "retiring", "unconfirmed", "untested")


def same_status(one, other):
    return one is not None and other is not None and all(one.get(name) == other.get(name) for name in STATUS_FIELDS)


def is_live(status):
    return status is not None and status["state"] not in OVER


def is_revocation(before, status):
    return before is not None and before["state"] != "revoked" == status["state"]


def is_given_up(status):
    """It is retired, or an open changeover is about to stop it."""
    return status["state"] == "retired" or status.get("retiring", False)


def with_reserved(status):
    """A revoked chain lists apart what it holds for an open change, or for a source that may still send."""
    if "reserved" not in status:
        return status
    return status | {"grants": status["grants"] + [one for one in status["reserved"] if "covers" not in one],
                     "fallbacks": fallbacks(status) + [one for one in status["reserved"] if "covers" in one]}


def spec_of(status, grant):
    return grant.get("spec", status["spec"])


def unix(stamp):
    return datetime.fromisoformat(stamp).timestamp()


def time_of(status):
    """The time that its next change is set for, in seconds since 1970, or None."""
    return unix(status["next"]["at"]) if status and "next" in status else None


def is_waiting(status):
    """It has no spec in force until its time."""
    return status.get("next", {}).get("change") == "add"


def is_switch(before, status):
    """Whether the status is what the timed change of the one before asked for."""
    if not before or "next" not in before or "next" in status:
        return False
    if "spec" not in before["next"]:
        return is_given_up(status)
    return is_live(status) and status["spec"] == before["next"]["spec"]


def in_force(grants):
    """Without those of a timed change, which carry nothing yet."""
    return [grant for grant in grants if not grant.get("upcoming")]


def present(status):
    """The grants that carry the chain now, or are about to."""
    return [grant for grant in in_force(status["grants"]) if grant.get("phase") != "draining"]


def fallbacks(status):
    return status.get("fallbacks", [])


def parts_of(listing):
    """Of a fault, or of anything else that lists nodes and links."""
    return listing.get("nodes", []) + listing.get("links", [])


def zone_part(name):
    """A whole zone, as it stands among nodes and links."""
    return f"zone {name}"


def parts_and_zones_of(listing):
    return {*parts_of(listing), *map(zone_part, listing.get("zones", []))}


def covered(fallback):
    return parts_and_zones_of(fallback["covers"])


def new_grants(before, status):
    had = [grant["hops"] for grant in before["grants"]] if before else []
    return [grant for grant in status["grants"] if grant["hops"] not in had]


def new_paths(before, status):
    """Grants and fallbacks that take new room. A fallback that becomes a grant takes none."""
    before, status = before and with_reserved(before), status and with_reserved(status)
    had = [grant["hops"] for grant in before["grants"] + fallbacks(before)] if before else []
    return [grant for grant in status["grants"] + fallbacks(status) if grant["hops"] not in had]


def lost_cycles(counts):
    return counts["cycles"] - counts["on_time"] - counts["missed"]["jitter"]
