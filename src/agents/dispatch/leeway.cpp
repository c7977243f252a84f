#include "dispatch/leeway.h"

#include <algorithm>
#include <utility>

#include "dispatch/pacer_claims.h"
#include "frames/slot_times.h"

namespace hollowmere::carrier {
namespace {

using protocol::Frame;

constexpr Micros kPartsOfWhichOneIsForNews = 4;

// A grant on trial has to show that its booked times work. Copies of one frame share slots, turns and pacers, and a
// sink weighs one against another, all of which rests on their booked times.
bool runs_by_itself(const protocol::HoldingView& holding) {
  return holding.phase == Phase::active && !holding.is_candidate && !holding.spec->standby &&
         holding.spec->protection == Protection::none;
}

bool shares_its_pacer(const Flow& flow, std::uint32_t hop) {
  const auto paces = [&](std::uint32_t one) { return flow.legs[one].is_paced && !is_hosted_cameras(flow.legs[one]); };
  return paces(hop) && std::ranges::any_of(flow.hops_here, [&](std::uint32_t other) {
           return other != hop && paces(other) && pacer_of(flow, other) == pacer_of(flow, hop);
         });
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
    const bool is_free = grants[flow->grant().chain] == 1 && !flow->removed() && runs_by_itself(flow->holding);
    Terms terms{is_free && most_late_us(*flow) > 0};
    for (const std::uint16_t hop : flow->hops_here) {
      if (shares_its_pacer(*flow, hop)) terms.fixed_hops.push_back(hop);
      if (flow->legs[hop].seat != nullptr && !terms.goes_late) with_fixed_seats_.insert(flow->path[hop + 1]);
    }
    if (is_free) terms_.emplace(flow->holding.id, std::move(terms));
  }
}

const Leeway::Terms* Leeway::terms_of(GrantId grant) {
  follow_flows();
  const auto found = terms_.find(grant);
  return found == terms_.end() ? nullptr : &found->second;
}

bool Leeway::may_go_early(const Frame& frame) {
  const Terms* terms = terms_of(frame.grant);
  if (terms == nullptr || std::ranges::count(terms->fixed_hops, frame.hop) > 0) return false;
  const dataplane::SimulatedNode* node = table_.flows.find(frame.grant)->legs[frame.hop].node;
  return node != nullptr && node->skew_us == 0;
}

bool Leeway::may_go_late(const Frame& frame) { return may_go_early(frame) && terms_of(frame.grant)->goes_late; }

Micros Leeway::of_use_until(const Flow& flow, const Frame& frame, std::size_t place) {
  const Micros booked_us = last_chance(flow, frame, place, table_.slot_us());
  const Terms* terms = terms_of(frame.grant);
  if (terms == nullptr || !terms->goes_late) return booked_us;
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
