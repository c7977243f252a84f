#include "dispatch/leeway.h"

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <utility>

#include "dispatch/pacer_claims.h"
#include "frames/slot_times.h"

namespace hollowmere::carrier {
namespace {

using protocol::Frame;

constexpr Micros kPartsOfWhichOneIsForNews = 4;

bool has_pacer(const Flow& flow, std::uint32_t hop) {
  return flow.legs[hop].is_paced && !is_hosted_cameras(flow.legs[hop]);
}

// Whether another hop of `other`, which may be the same flow, sends by that hop's pacer.
bool shares_pacer(const Flow& flow, std::uint32_t hop, const Flow& other) {
  return has_pacer(flow, hop) && std::ranges::any_of(other.hops_here, [&](std::uint32_t its) {
           return (&other != &flow || its != hop) && its >= other.grant().kept_at && has_pacer(other, its) &&
                  pacer_of(other, its) == pacer_of(flow, hop);
         });
}

bool is_join(const Flow& flow, std::uint32_t hop) {
  return !flow.legs[hop].is_link && inputs_of(*flow.holding.spec, stage_of(flow.places[hop + 1].message)).size() > 1;
}

// Whether the hop keeps its booked start for that grant of the same chain, which may be its own.
//   - A join has one turn for both, and a grant that lacks an input would be the first to take it.
//   - Grants send a frame once where they have the same slots.
//   - A frame that went ahead would have the pacer just when the other needs it for the one before.
bool must_wait_for(const Flow& flow, std::uint32_t hop, const Flow& other) {
  const Flow::Leg& leg = flow.legs[hop];
  const auto makes_the_same = [&](std::uint32_t its) {
    return other.path[its + 1] == flow.path[hop + 1] && other.places[its + 1].message == flow.places[hop + 1].message;
  };
  if (is_join(flow, hop)) return &other != &flow && std::ranges::any_of(other.hops_here, makes_the_same);
  if (!leg.is_link || leg.port == nullptr || leg.port->twin != nullptr) return false;
  return shares_pacer(flow, hop, other) || (&other != &flow && leg.shared != nullptr && !other.is_fallback);
}

// For the stages between that place and the nearest sink.
Micros least_work_after(const Flow& flow, std::size_t place) {
  Micros least_us = flow.places[place].is_sink() || flow.places[place].next.empty() ? 0 : kNever;
  for (const std::size_t hop : flow.places[place].next) {
    const Micros own_us = flow.legs[hop].is_link ? 0 : stage_of_hop(flow, hop).wcet_us;
    least_us = std::min(least_us, own_us + least_work_after(flow, hop + 1));
  }
  return least_us;
}

}  // namespace

void Leeway::follow_flows() {
  if (std::exchange(version_, table_.flows.version()) == table_.flows.version()) return;
  absl::flat_hash_map<ChainKey, absl::InlinedVector<const Flow*, 2>> of_chain;
  for (const Flow* flow : table_.flows.all()) of_chain[flow->grant().chain].push_back(flow);
  never_early_.clear();
  with_shared_joins_.clear();
  for (const Flow* flow : table_.flows.all()) {
    for (const std::uint16_t hop : flow->hops_here) {
      const auto holds_it_back = [&](const Flow* other) { return must_wait_for(*flow, hop, *other); };
      if (flow->legs[hop].shared != nullptr && is_join(*flow, hop)) with_shared_joins_.insert(flow->path[hop + 1]);
      // A fallback gets its kept frames all at once, and they may be those that have just killed its twin's process.
      if ((flow->is_fallback && !flow->legs[hop].is_link) ||
          std::ranges::any_of(of_chain[flow->grant().chain], holds_it_back))
        never_early_.emplace(flow->holding.id, hop);
    }
  }
}

bool Leeway::may_go_early(const Flow& flow, const Frame& frame) {
  follow_flows();
  return may_go_late(flow, frame) && !never_early_.contains({frame.grant, frame.hop}) &&
         !is_room_still_taken(flow, frame, table_.now.plant);
}

Micros Leeway::of_use_until(const Flow& flow, const Frame& frame, std::size_t place) const {
  const Micros booked_us = last_chance(flow, frame, place, table_.slot_us());
  const Micros last_us = frame.release_us + flow.deadline_us - least_work_after(flow, place);
  const Micros late_us = std::clamp<Micros>(last_us - booked_us, 0, most_late_us(flow));
  // If a program's answer does not come, the news of that must reach the sink before it calls the frame lost.
  const bool is_an_answer =
      place == 0 || place > flow.hops() || !flow.legs[place - 1].is_link || is_hosted_cameras(flow.legs[place - 1]);
  return booked_us + late_us - (is_an_answer ? late_us / kPartsOfWhichOneIsForNews : 0);
}

bool Leeway::has_shared_join(NodeIndex node) {
  follow_flows();
  return with_shared_joins_.contains(node);
}

void Leeway::note_stay(const Flow& flow, const Frame& frame, Micros until_us) {
  const ChainKey pacing = flow.legs[frame.hop].is_paced ? flow.grant().chain : kNoChain;
  stays_.push_back({table_.now.plant, until_us, flow.grant().hops[frame.hop].resource, pacing});
}

bool Leeway::is_room_still_taken(const Flow& flow, const Frame& frame, Micros start_us) const {
  if (start_us >= flow.installed_us + kLongestStay) return false;
  for (const Stay& stay : stays_) {
    if (stay.decided_us > flow.installed_us) break;
    const bool is_here = flow.legs[frame.hop].is_paced ? stay.pacing == flow.grant().chain
                                                       : stay.resource == flow.grant().hops[frame.hop].resource;
    if (is_here && stay.until_us > start_us) return true;
  }
  return false;
}

void Leeway::sweep() {
  while (!stays_.empty() && stays_.front().until_us < table_.now.plant) stays_.pop_front();
}

}  // namespace hollowmere::carrier
