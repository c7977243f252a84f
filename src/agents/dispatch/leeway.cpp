#include "dispatch/leeway.h"

#include <algorithm>
#include <utility>

#include "dispatch/pacer_claims.h"
#include "frames/slot_times.h"
#include "model/protection.h"

namespace hollowmere::carrier {
namespace {

using protocol::Frame;

constexpr Micros kPartsOfWhichOneIsForNews = 4;

// A grant on trial has to show that its booked times work. The grants of a change or a move take turns by theirs.
bool is_settled(const Flow& flow, std::size_t grants_of_chain) {
  const std::vector<Flow*>& siblings = flow.siblings->flows;
  if (flow.is_fallback || grants_of_chain != (asks_for_protection(*flow.holding.spec) ? siblings.size() : 1))
    return false;
  return std::ranges::all_of(siblings, [&](const Flow* one) {
    const protocol::HoldingView& holding = one->holding;
    return holding.generation == flow.holding.generation &&
           (one->is_fallback || (!one->removed() && holding.phase == Phase::active && !holding.is_candidate));
  });
}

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

// Twins send a frame once where they have the same slots. And a frame that went ahead would have the pacer just when a
// fallback needs it for the one before.
bool must_wait_for_sibling(const Flow& flow, std::uint32_t hop) {
  const Flow::Leg& leg = flow.legs[hop];
  if (!leg.is_link || leg.port == nullptr || leg.port->twin != nullptr) return false;
  return std::ranges::any_of(flow.siblings->flows, [&](const Flow* other) {
    return other != &flow && (shares_pacer(flow, hop, *other) || (leg.shared != nullptr && !other->is_fallback));
  });
}

// At their booked time, the grant with the most inputs gets the one turn.
bool is_shared_join(const Flow& flow, std::uint32_t hop) {
  return !flow.legs[hop].is_link && flow.legs[hop].shared != nullptr &&
         inputs_of(*flow.holding.spec, stage_of(flow.places[hop + 1].message)).size() > 1;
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
  absl::flat_hash_map<ChainKey, std::size_t> grants;
  for (const Flow* flow : table_.flows.all()) ++grants[flow->grant().chain];
  terms_.clear();
  with_fixed_seats_.clear();
  for (const Flow* flow : table_.flows.all()) {
    const bool is_free = is_settled(*flow, grants[flow->grant().chain]);
    Terms terms;
    for (const std::uint16_t hop : flow->hops_here) {
      const bool is_fixed = !is_free || shares_pacer(*flow, hop, *flow) || is_shared_join(*flow, hop);
      if (flow->legs[hop].seat != nullptr && is_fixed) with_fixed_seats_.insert(flow->path[hop + 1]);
      if (is_free && is_fixed) terms.fixed_hops.push_back(hop);
      if (is_free && must_wait_for_sibling(*flow, hop)) terms.never_early.push_back(hop);
    }
    if (is_free) terms_.emplace(flow->holding.id, std::move(terms));
  }
}

const Leeway::Terms* Leeway::terms_of(GrantId grant) {
  follow_flows();
  const auto found = terms_.find(grant);
  return found == terms_.end() ? nullptr : &found->second;
}

bool Leeway::may_go_late(const Frame& frame) {
  const Terms* terms = terms_of(frame.grant);
  if (terms == nullptr || std::ranges::count(terms->fixed_hops, frame.hop) > 0) return false;
  const dataplane::SimulatedNode* node = table_.flows.find(frame.grant)->legs[frame.hop].node;
  return node != nullptr && node->skew_us == 0;
}

bool Leeway::may_go_early(const Frame& frame) {
  return may_go_late(frame) && std::ranges::count(terms_of(frame.grant)->never_early, frame.hop) == 0;
}

Micros Leeway::of_use_until(const Flow& flow, const Frame& frame, std::size_t place) {
  const Micros booked_us = last_chance(flow, frame, place, table_.slot_us());
  if (terms_of(frame.grant) == nullptr) return booked_us;
  const Micros last_us = frame.release_us + flow.deadline_us - least_work_after(flow, place);
  const Micros late_us = std::clamp<Micros>(last_us - booked_us, 0, most_late_us(flow));
  // If a program's answer does not come, the news of that must reach the sink before it calls the frame lost.
  const bool is_an_answer =
      place == 0 || place > flow.hops() || !flow.legs[place - 1].is_link || is_hosted_cameras(flow.legs[place - 1]);
  return booked_us + late_us - (is_an_answer ? late_us / kPartsOfWhichOneIsForNews : 0);
}

bool Leeway::has_fixed_seats(NodeIndex node) {
  follow_flows();
  return with_fixed_seats_.contains(node);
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
