#include "dispatch/camera_turns.h"

#include <algorithm>

#include "frames/instance.h"
#include "protocol/grants.h"

namespace hollowmere::carrier {
namespace {

// A silent grant that it has replaced is held until the verdict on its path. But in a protected chain's move, the old
// grant is also held while the new one waits for its fallbacks or its standby.
bool has_taken_over(const Flow& flow) {
  const protocol::HoldingView& holding = flow.holding;
  const bool is_alone = holding.spec->protection == Protection::none && !holding.spec->standby;
  return holding.phase == Phase::active && (holding.is_repair || is_alone);
}

// Of a grant that drains, beside one that does not.
bool keeps_turn(const Flow& old, const Flow& next, Micros cycle_start_us) {
  return cycle_start_us < protocol::end_of_turns(old.holding) && old.holding.id < next.holding.id &&
         !old.holding.yields_turn && !next.holding.is_repair;
}

// A move to another phase has one picture in each cycle, which would be stale on the later grant. So the turn stays
// with the old grant while the new one may yet fail or be withdrawn, and passes when the old one drains or is told to
// yield.
bool has_turn_before(const Flow& one, const Flow& other, Micros cycle_start_us) {
  const bool other_drains = other.holding.phase == Phase::draining;
  if ((one.holding.phase == Phase::draining) != other_drains)
    return other_drains ? !keeps_turn(other, one, cycle_start_us) : keeps_turn(one, other, cycle_start_us);
  if (one.holding.yields_turn != other.holding.yields_turn) return other.holding.yields_turn;
  if (one.stop_us != other.stop_us) return one.stop_us > other.stop_us;
  return one.holding.id < other.holding.id ? !has_taken_over(other) : has_taken_over(one);
}

// A grant that starts late in the cycle finds that turn taken already.
bool releases(const Flow& flow, Micros release_us) {
  return (flow.next_release_us <= release_us || flow.released_us >= release_us) && release_us < flow.stop_us &&
         !flow.removed();
}

bool would_leave_turn(const dataplane::Flows& flows, const Flow& flow, Micros release_us) {
  const Cycles cycles(flow);
  const bool ends_soon = flow.stop_us < cycles.after(release_us, 3) + kSecond;
  // Several cameras cannot pass their turns at one instance, so they do only if the old grant has no frame to lose.
  const bool has_others = !flow.holding.spec->other_sources.empty();
  if ((flow.has_own_turns && !ends_soon) || (has_others && !flow.holding.yields_turn)) return false;
  return std::ranges::any_of(flows.all(), [&](const Flow* later) {
    if (later->holding.generation != flow.holding.generation || later->release_us <= flow.release_us) return false;
    if (has_others && !later->is_rescue) return false;
    return releases(*later, cycles.first_release(later->release_us, release_us)) &&
           has_turn_before(*later, flow, Instance(cycles, release_us).start_us);
  });
}

}  // namespace

void note_install(const dataplane::Flows& flows, Flow& flow, bool is_rescue) {
  if (has_taken_over(flow) && !flow.sources.empty()) {
    for (Flow* other : flows.all())
      other->has_own_turns &=
          other->holding.generation != flow.holding.generation || other->holding.id > flow.holding.id;
  }
  flow.is_rescue |= is_rescue;
  flow.has_own_turns = (flow.has_own_turns || is_rescue) && !flow.holding.yields_turn;
}

Micros first_turn(const dataplane::Flows& flows, const Flow& flow) {
  Micros turn_us = -kNever;
  if (flow.has_released && (flow.next_release_us < flow.pause_us || flow.released_us >= flow.pause_us)) return turn_us;
  for (const Flow* other : flows.all()) {
    const Micros stop_us = other->stop_us <= flow.next_release_us ? other->stop_us : other->pause_us;
    if (other->grant().chain == flow.grant().chain && stop_us <= flow.next_release_us)
      turn_us = std::max(turn_us, stop_us - Cycles(*other).length_us());
  }
  return turn_us;
}

// Grants of one phase may share a stage's slots, which hold one frame. So if one of them takes the turn, all do.
bool leaves_turn(const dataplane::Flows& flows, Flow& flow, Micros release_us) {
  flow.has_own_turns = !would_leave_turn(flows, flow, release_us);
  return !flow.has_own_turns && std::ranges::none_of(flows.all(), [&](const Flow* other) {
    return other->holding.generation == flow.holding.generation && other->release_us == flow.release_us &&
           releases(*other, release_us) && !would_leave_turn(flows, *other, release_us);
  });
}

}  // namespace hollowmere::carrier
