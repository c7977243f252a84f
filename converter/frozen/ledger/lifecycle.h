#pragma once

// A chain's life cycle. Commands and time move it by the events below, and `settle` among the three states in which it
// is in force, by its grants and the health of their paths. Nothing else sets a state.
//
//                     ┌──────────────── in force ────────────────┐
//    ───── admit ───► │ admitted ◄──► running ◄──► displaced     │ ── revoke ──► revoked ── admit ──►
//                     └──────────────────────────────────────────┘ ── retire ──► retired ── admit ──►

#include <optional>
#include <string>

#include "converter/frozen/ledger/tables.h"
#include "converter/frozen/model/remnant.h"
#include "converter/frozen/model/timers.h"

namespace frozen::ledger {

enum class LifeEvent : std::uint8_t {
  admit,     // a put, a timed change or a readmission gives it grants for a spec
  displace,  // a timed change finds its grants gone
  revoke,
  retire,
  interrupt,  // it is retired only until the put of the same changeover, and keeps its timed change
};

// `why` is for the two that are troubles.
void undergo(Chain& chain, LifeEvent event, RefusalPtr why = nullptr);

// What a chain lacks, most pressing first.
struct Need {
  enum Kind : std::uint8_t {
    path,         // it has no grant on a path that works
    carried,      // the same, but a fallback carries it
    branch,       // it is a graph that runs on, but has lost the way to some of its parts
    escape,       // it works, but over a degraded link
    protection,   // it lacks its standby, or would not survive all that it asks to
    retreat,      // it works, but on a part that is being drained, or on an outdated grant
    regrowth,     // it is a graph that runs without some sources or sinks
    upcoming,     // the grants for its timed change have to leave a part
    readmission,  // it is revoked, and has asked to come back
  };

  Kind kind = path;
  // How far the verdict on a lost path has come: suspect, down or failed. Healthy if no verdict is on its way.
  Condition verdict = Condition::healthy;
  const Holding* best = nullptr;          // into the chain; null if it has no grant left
  const Holding* fallback = nullptr;      // that carries it, or on which it could escape
  Revision generation = 0;                // of the grants that it needs, unless they are for the present spec
  bool has_lost_a_sink = false;           // of a graph that runs on, in the two seconds after that failure
  bool has_lost_its_reservation = false;  // of a timed change, in the two seconds after that failure
  bool lacks_standby = false;
  bool is_move = false;     // it is the path of a spec that waits behind an earlier one, so no cycle depends on it
  bool must_leave = false;  // its best grant is unfit, and is given up if there is no place beside it

  // It will be placed or revoked within the two seconds, and comes before new requests until then.
  [[nodiscard]] bool is_waiting() const { return kind == path && is_silent(verdict); }
  [[nodiscard]] bool is_final() const { return verdict == Condition::failed; }
  // It is placed now, by any means, or revoked. A move is taken back instead.
  [[nodiscard]] bool is_last_chance() const { return kind == path && is_final(); }
  // A sink gets nothing, so it has a displaced chain's turn, and its right to a lower priority's new place.
  [[nodiscard]] bool is_outage() const { return (kind == path && !is_move) || has_lost_a_sink; }
  [[nodiscard]] bool has_last_resort() const { return (is_outage() || has_lost_its_reservation) && is_final(); }
  // Its fallback becomes its grant if there is no free room.
  [[nodiscard]] bool may_promote() const { return fallback != nullptr && (kind == escape || is_final()); }
  // Whatever else a graph that runs may need, what it lacks comes first.
  [[nodiscard]] bool mends_a_graph() const {
    return kind == branch || (kind > branch && kind <= regrowth && !best->grant->without.empty());
  }
};

// A fallback's claim to the reserve. The greater gets it.
struct Standing {
  bool has_reserve = false;  // it was kept for this failure
  bool is_needed = true;     // frames depend on it
  int priority = 0;
  auto operator<=>(const Standing&) const = default;
};

// Its earlier spec still has the frames.
inline bool waits_behind(const Chain& chain) {
  return chain.earlier && (chain.handover_us.value_or(0) == 0 || chain.awaits_source);
}

// The spec that has the frames, or is about to.
inline const SpecPtr& leading_spec(const Chain& chain) { return waits_behind(chain) ? *chain.earlier : chain.spec; }

std::optional<Need> need_of(const Tables& tables, const Chain& chain);
// A chain may need something for its present spec, for an earlier one and for its timed change. These come after the
// first need. Each has its turn if those before it find no place, and no two have one generation.
std::vector<Need> later_needs_of(const Tables& tables, const Chain& chain);
// The standby or the protection that it lacks beside a grant which finds no way off its part.
std::optional<Need> need_while_stuck(const Tables& tables, const Chain& chain, const Need& need);
// The spec that its new grants are to prove.
const Spec& spec_for(const Chain& chain, const Need& need);
// Makes a grant that has just been added one of that spec.
void assign(Holding& added, const Chain& chain, const Need& need);

// The parts that take no new grant, and that the chain stays on rather than be revoked for the failure of another.
std::vector<PartIndex> parts_to_stay_on(const Tables& tables, const Chain& chain);
// Whether the grants for that need may use the part. A graph that is mended may stay on what works, cordoned or not.
bool is_open_to(const Tables& tables, const Chain& chain, const Need& need, PartIndex part, bool last_resort);

// Empty if it was a whole part that failed.
std::string program_of(const Spec& spec, const Displacement& failure);
// Such as "link up-3".
std::string describe(const Plant& plant, const Spec& spec, const Displacement& failure);

// Whether the agents may be sending the chain's frames over this fallback.
bool is_carrying(const Tables& tables, const Chain& chain, const Holding& fallback);

// Whether nothing is wrong with the grant that it is starting up on, but that an agent of it is out of touch. That
// agent may well have the grant, and be back before the stages are ready.
bool is_loading_unheard(const Tables& tables, const Chain& chain, const Need& need);
// Whether the grant is not worth keeping in case the alarm is false, so that its chain may exchange it for another.
bool is_lost(const Tables& tables, const Chain& chain, const Holding& holding);
// Whether the chain exchanges that grant for the ones that it needs.
bool gives_up(const Tables& tables, const Chain& chain, const Need& need, const Holding& holding, bool last_resort);
// Whether a lost grant is freed as soon as any chain is waiting for room.
bool is_forfeit(const Tables& tables, const Chain& chain, const Holding& holding);

// Whether the grant is a repair that is still within its own two seconds.
bool is_provisional(const Tables& tables, const Holding& holding);
// The one order for scarce room, lowest first: by priority, and then by the tighter deadline.
using Turn = std::pair<int, std::int32_t>;
inline Turn turn_of(const Spec& spec) { return {-spec.priority, spec.deadline_us}; }
inline Turn turn_of(const Chain& chain) { return turn_of(*leading_spec(chain)); }
inline int priority_of(const Chain& chain) { return leading_spec(chain)->priority; }
// The silence that leaves its timed change no path.
std::optional<Displacement> loss_of_reservation(const Tables& tables, const Chain& chain);

// What a need brings to a contest for room.
struct Right {
  const Chain* chain = nullptr;
  Turn turn;
  std::optional<Displacement> failure;
  Micros from_us = 0;  // when it needs the room, if not now
};
Right right_of(const Tables& tables, const Chain& chain, const Need& need);
// Whether its chain, rather than be revoked, may take the room of that grant of `other`.
bool may_preempt(const Tables& tables, const Right& right, const Chain& other, const Holding& holding);

// When a draining grant's last instance has passed its deadline.
inline Micros drained_at(const Holding& holding) { return holding.stop_us + latest_deadline_us(*holding.spec); }

// When time alone changes something for that grant, or never. A real chain's repair that stays on a closed part has
// only so long to bring a result.
inline Micros expiry_of(const Holding& holding) {
  if (holding.phase == Phase::draining) return drained_at(holding);
  if (holding.stays_until_us != 0) return holding.stays_until_us;
  const bool is_trying =
      holding.phase == Phase::installing && holding.repairs && !holding.repairs->kept.empty() && holding.spec->attached;
  return is_trying ? holding.repairs->began_us() + micros(timers::kRecheckUntil) + startup_of(*holding.spec) : kNever;
}

// Gives the sink the duty of the present spec, in the phase of that grant.
void take_over(Chain& chain, const Holding& holding, Micros now);

// Works out the state, hands over from old grants to new ones that run, and lets go of the grants that are not needed.
// Settling a chain twice changes nothing more.
void settle(const Tables& tables, Chain& chain);

// When the duty of `before` stops being due, given that `after` has another or none.
Micros end_of_duty(const Chain& before, const Chain& after);

// The invariants of a settled status.
bool is_consistent(const Chain& chain);

// Whether two statuses of one generation look the same to clients and agents.
bool same_status(const Chain& a, const Chain& b);

}  // namespace frozen::ledger
