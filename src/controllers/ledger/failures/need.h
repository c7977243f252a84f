#pragma once

// What a chain lacks, and which grants may be given up to find room for it.

#include <optional>
#include <vector>

#include "ledger/grants/lifecycle.h"

namespace hollowmere::ledger {

// What one version of a chain lacks, most pressing first.
struct Need {
  enum Kind : std::uint8_t {
    path,         // it has no grant on a path that works
    carried,      // the same, but a fallback carries it
    branch,       // it is a graph that runs on, but has lost the way to some of its parts
    escape,       // it works, but over a degraded link
    protection,   // it lacks its standby, or would not survive all that it asks to
    retreat,      // it works, but on a part that is being drained, or on an outdated grant
    regrowth,     // it is a graph that runs without some sources or sinks
    free_room,    // it has had its last try for a path, and is kept for a change (Version::has_no_place)
    readmission,  // it is revoked, and has asked to come back
  };

  Kind kind = path;
  // How far the verdict on a lost path has come: suspect, down or failed. Healthy if no verdict is on its way.
  Condition verdict = Condition::healthy;
  // These point into the chain's status.
  const Holding* best = nullptr;      // null if it has no grant left
  const Holding* fallback = nullptr;  // that carries it, or on which it could escape or retreat
  const Version* version = nullptr;
  bool has_lost_a_sink = false;  // of a graph that runs on, in the two seconds after that failure
  bool lacks_standby = false;

  [[nodiscard]] const Spec& spec() const { return *version->spec; }
  // It will be placed or revoked within the two seconds, and comes before new requests until then.
  [[nodiscard]] bool is_waiting() const { return kind == path && is_silent(verdict); }
  [[nodiscard]] bool is_final() const { return verdict == Condition::failed; }
  // It is placed now, or the ledger is told that it has no place.
  [[nodiscard]] bool is_last_chance() const { return kind == path && is_final(); }
  // A sink gets nothing, so it has a displaced chain's turn, and its right to a lower priority's new place. A version
  // that has no frames gets only free room.
  [[nodiscard]] bool is_outage() const { return (kind == path && version->has_frames) || has_lost_a_sink; }
  [[nodiscard]] bool has_last_resort() const { return is_outage() && is_final(); }
  // Its fallback becomes its grant if there is no free room. A version without frames leaves the reserve alone, unless
  // its lost grant had yet to start, since it could then never become ready.
  [[nodiscard]] bool may_promote() const {
    return fallback != nullptr && (version->has_frames || best->phase == Phase::installing) &&
           (kind == escape || kind == retreat || is_final());
  }
  // Whatever else a graph that runs may need, what it lacks comes first.
  [[nodiscard]] bool mends_a_graph() const {
    return kind == branch || (kind > branch && kind <= regrowth && !best->grant->without.empty());
  }
};

// A fallback's claim to the reserve. The greater gets it.
struct Standing {
  // It was kept for the loss of a zone, and more than one node there is silent. Then the reserve holds all the
  // fallbacks for that zone, but not those for each of its nodes.
  bool is_for_lost_zone = false;
  bool has_reserve = false;  // it was kept for this failure
  bool is_needed = true;     // frames depend on it
  int priority = 0;
  auto operator<=>(const Standing&) const = default;
};

// The most pressing need of any of the chain's versions.
std::optional<Need> need_of(const Tables& tables, const Chain& chain);
// Those of its other versions. Each has its turn if those before it find no place.
std::vector<Need> later_needs_of(const Tables& tables, const Chain& chain);
// That of one version.
std::optional<Need> need_of_version(const Tables& tables, const Version& version);
// The standby or the protection that it lacks beside a grant which finds no way off its part.
std::optional<Need> need_while_stuck(const Tables& tables, const Need& need);

// Whether the grant uses a part whose drain may cost chains their protection (Mode::draining_unprotected).
bool must_leave_unprotected(const Tables& tables, const Grant& grant);

// The sources and sinks that the new grants of a graph may leave out: those that it does without already.
std::vector<NodeIndex> ends_to_spare(const Tables& tables, const Need& need);

// Whether it takes a degraded link or way as a last resort. Real frames may never get across one, so an attached chain
// has only until its last try after a failure. A repair that has had that try in vain gets no second one.
bool may_take_degraded(const Tables& tables, const Need& need);
// Whether the grants for that need may use the part. A graph that is mended may stay on what works, cordoned or not.
bool is_open_to(const Tables& tables, const Need& need, PartIndex part, bool last_resort);
// Whether one of its segments is on a way that is closed by itself (ledger/failures/bad_way.h), even for that need.
bool takes_a_closed_way(const Tables& tables, const Need& need, const Grant& grant, bool last_resort);

// What a version that needs protection can build on: its best grant, and then the twins of that which can stay.
std::vector<GrantPtr> sound_grants(const Tables& tables, const Version& version);

// Whether nothing is wrong with the grant that it is starting up on, but that an agent of it is out of touch. That
// agent may well have the grant, and be back before the stages are ready.
bool is_loading_unheard(const Tables& tables, const Need& need);
// Whether the grant is not worth keeping in case the alarm is false, so that it may be exchanged for another.
bool is_lost(const Tables& tables, const Version& version, const Holding& holding);
// Whether the version exchanges that grant of its own for the ones that it needs.
bool gives_up(const Tables& tables, const Need& need, const Holding& holding, bool last_resort);
// Whether a lost grant is freed as soon as any chain is waiting for room.
bool is_forfeit(const Tables& tables, const Version& version, const Holding& holding);

// The one order for scarce room, lowest first: by priority, and then by the tighter deadline.
using Turn = std::pair<int, std::int32_t>;
inline Turn turn_of(const Spec& spec) { return {-spec.priority, spec.deadline_us}; }
inline Turn turn_of(const Chain& chain) { return turn_of(*chain.leading().spec); }
inline int priority_of(const Chain& chain) { return chain.leading().spec->priority; }

}  // namespace hollowmere::ledger
