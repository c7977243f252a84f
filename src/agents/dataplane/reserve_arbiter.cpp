#include "dataplane/reserve_arbiter.h"

#include <algorithm>
#include <cstdlib>
#include <iterator>
#include <numeric>
#include <ranges>
#include <span>
#include <tuple>

#include "model/timers.h"
#include "model/zones.h"

namespace hollowmere::dataplane {
namespace {

constexpr std::int32_t kMostSlots = 1 << 16;  // more than any hyperperiod has
constexpr std::int32_t kStretch = 4;          // slots
constexpr Micros kTick = micros(timers::kTick);
// A confirmed claim holds for kMaxLag, so it is passed on only now and then.
constexpr Micros kRenewEvery = micros(timers::kMaxLag) / 4;
// The claims of one failure have reached all their hops by then, unless a host stalls.
constexpr Micros kClaimsSpreadIn = 5 * kTick;
// A zone has many witnesses, and some may wait for a stall to pass while others switch at once.
constexpr Micros kZonesClaimsSpreadIn = kClaimsSpreadIn + micros(timers::kMaxLag) / 4;

using protocol::Bypass;

// Links that fail at one instant are missed up to a tick apart, and the notice is dated later at each hop.
bool began_together(const protocol::Defect& one, const protocol::Defect& other) {
  return std::abs(one.from_us - other.from_us) < 2 * kTick;
}

bool may_have_one_cause(const protocol::Defect& one, const protocol::Defect& other) {
  return !one.was_only_late && !other.was_only_late && !one.is_doubted && !other.is_doubted &&
         ((one.confirmed && other.confirmed) || began_together(one, other));
}

std::vector<PartIndex> passives_covered_by(const Flow& fallback) {
  std::vector<PartIndex> parts;
  std::ranges::set_intersection(fallback.holding.twins_passives, fallback.grant().covers, std::back_inserter(parts));
  return parts;
}

// How long a claim outlasts the last sign of it. Its frames may come later than a rival's, but what may be a false
// alarm is soon forgotten.
Micros grace_us(const protocol::Defect& defect) { return defect.confirmed ? micros(timers::kMaxLag) : 2 * kTick; }

std::int64_t capacity_of(const Flow::Leg& leg, Micros at_us) {
  return leg.is_link ? leg.port->capacity_at(at_us) : leg.node->spec.lanes;
}

std::int64_t modulo(std::int64_t slot, std::int64_t period) { return (slot % period + period) % period; }

// Ascending. All of them, if its instances are not evenly spaced within each hyperperiod.
std::vector<std::int64_t> stretches_of(const Flow& flow, std::span<const Draw> budget, std::int32_t hyperperiod) {
  const auto is_uneven = [&](const Draw& draw) { return hyperperiod % draw.period != 0; };
  std::vector<bool> is_met(ceil_div(hyperperiod, kStretch), flow.rate || std::ranges::any_of(budget, is_uneven));
  for (const Draw& draw : budget)
    for_each_slot(draw, hyperperiod, [&](std::uint32_t slot) { is_met[slot / kStretch] = true; });
  std::vector<std::int64_t> stretches(is_met.size());
  std::iota(stretches.begin(), stretches.end(), 0);
  std::erase_if(stretches, [&](std::int64_t stretch) { return !is_met[stretch]; });
  return stretches;
}

}  // namespace

std::int32_t ReserveArbiter::hyperperiod() const {
  return std::clamp(timing_.hyperperiod_us / timing_.slot_us, 1, kMostSlots);
}

ReserveArbiter::Claim& ReserveArbiter::claim_of(const Flow& fallback, const Flow::Held& held) {
  const ResourceIndex index = fallback.grant().hops[held.frame.hop].resource;
  Resource& resource = resources_[index];
  if (std::abs(held.due_us - resource.swept_us) > kSecond || std::ssize(resource.claimed) != hyperperiod()) {
    resource.swept_us = held.due_us;
    const auto is_old = [&](const Claim* claim) { return claim->until_us < held.due_us - 2 * micros(timers::kMaxLag); };
    for (std::vector<Claim*>& claims : resource.by_stretch) std::erase_if(claims, is_old);
    absl::erase_if(resource.claims, [&](const auto& each) { return is_old(&each.second); });
    resource.claimed.assign(hyperperiod(), 0);
    for (const auto& [id, claim] : resource.claims) add_budget(resource, claim);
  }
  const GrantId id = fallback.holding.id;
  const auto [found, is_new] =
      resource.claims.try_emplace(id, Claim{.grant = id, .defect = {held.due_us, held.due_us}});
  resource.by_stretch.resize(ceil_div(hyperperiod(), kStretch));
  if (is_new) {
    Claim& claim = found->second;
    for (const Hop& hop : fallback.grant().hops) {
      if (hop.resource != index) continue;
      for_each_draw(fallback.grant(), timing_.slot_us, index, hop.runs,
                    [&](const Draw& draw, std::int32_t /*instance*/) { claim.budget.push_back(draw); });
    }
    add_budget(resource, claim);
    for (const std::int64_t stretch : stretches_of(fallback, claim.budget, hyperperiod()))
      resource.by_stretch[stretch].push_back(&claim);
  }
  return found->second;
}

void ReserveArbiter::add_budget(Resource& resource, const Claim& claim) const {
  for (Draw draw : claim.budget) {
    // Instances that are not evenly spaced within each hyperperiod may fall on any slot.
    draw.period = std::gcd(draw.period, hyperperiod());
    add_draw(draw, 1, std::span(resource.claimed));
  }
}

// A need changes with the chain's other grants, as when its slots have become a grant.
void ReserveArbiter::update(Claim& claim, ResourceIndex index) {
  if (std::exchange(claim.version, flows_.version()) == flows_.version()) return;
  const Flow* flow = flows_.find(claim.grant);
  claim.need = flow == nullptr ? Footprint() : footprint_on(index, *flow, timing_);
  claim.is_freed = flow == nullptr || flow->removed();
  if (flow == nullptr) return;
  claim.priority = flow->holding.spec->priority;
  claim.path = flow->path;
  const std::span<const PartIndex> zones = zones_among(flow->grant().covers);
  claim.covered_zones.assign(zones.begin(), zones.end());
  claim.twins_zones = flow->holding.twins_zones;
  claim.covered_passives = passives_covered_by(*flow);
  claim.twins_passives = flow->holding.twins_passives;
}

bool ReserveArbiter::learn(const Flow& fallback, std::uint32_t hop, const protocol::ReserveClaim& told, Micros now_us) {
  Claim& claim = claim_of(fallback, {.due_us = now_us, .frame = {.hop = hop}});
  protocol::Defect prolonged = claim.defect;
  const Micros later_us = told.defect.until_us - std::exchange(prolonged.until_us, told.defect.until_us);
  if (claim.told_hop == hop && claim.bypass == told.bypass && prolonged == told.defect &&
      std::abs(later_us) < (told.defect.confirmed ? kRenewEvery : kTick / 2))
    return false;
  if (told.defect.from_us > claim.defect.until_us) {
    claim.outranked = claim.is_stopped_before = false;
    claim.first_frame_us = kNever;
  }
  std::tie(claim.defect, claim.bypass, claim.told_hop) = std::tie(told.defect, told.bypass, hop);
  // After the end, frames that have been sent already may still be waiting for their slots on earlier hops.
  const std::span<const Run> runs = fallback.legs[hop].runs;
  const Micros way_us = runs.empty() ? 0 : Micros{runs.back().first + runs.back().count} * timing_.slot_us;
  claim.until_us = told.defect.ended ? std::max(claim.last_frame_us, told.defect.until_us + way_us)
                                     : std::max(claim.until_us, now_us + grace_us(told.defect));
  return true;
}

void ReserveArbiter::claim(const Flow& fallback, const Flow::Held& held) {
  Claim& claim = claim_of(fallback, held);
  claim.is_stopped_before = false;
  claim.first_frame_us = std::min(claim.first_frame_us, held.due_us);
  claim.last_frame_us = std::max(claim.last_frame_us, held.due_us);
  // At a rate, its next frame may also wait for its instance.
  const Micros length_us = Cycles(fallback).length_us();
  const Micros lasts_us = length_us + fallback.rate.wait_us(length_us) + grace_us(claim.defect);
  claim.until_us = std::max(claim.until_us, held.due_us + (claim.defect.ended ? 0 : lasts_us));
}

void ReserveArbiter::note_loss(const Flow& fallback, const Flow::Held& held) {
  claim_of(fallback, held).is_stopped_before = held.frame.is_outranked;
}

bool ReserveArbiter::may_be_overruled(const Flow& fallback, const Flow::Held& held, Micros now_us) {
  const Claim& claim = claim_of(fallback, held);
  const Micros age_us = std::abs(now_us - claim.defect.from_us);
  if (claim.defect.ended || age_us >= kZonesClaimsSpreadIn) return false;
  if (claim.bypass.reserve != Bypass::for_node && age_us < kClaimsSpreadIn) return true;
  const ResourceIndex index = fallback.grant().hops[held.frame.hop].resource;
  const auto is_covered_by_another = [&](PartIndex part) {
    if (std::ranges::count(fallback.grant().covers, part) > 0) return false;
    list_flows();
    return resources_[index].covered.contains(part);
  };
  return std::ranges::any_of(fallback.holding.twins_zones, is_covered_by_another) ||
         std::ranges::any_of(fallback.holding.twins_passives, is_covered_by_another);
}

bool ReserveArbiter::is_outranked(const Flow& fallback, const Flow::Held& held) {
  return claim_of(fallback, held).outranked;
}

void ReserveArbiter::list_flows() {
  if (std::exchange(version_, flows_.version()) == flows_.version()) return;
  for (auto& [each, resource] : resources_) resource.grants.clear(), resource.booked.clear(), resource.covered.clear();
  for (const Flow* flow : flows_.all()) {
    const std::span<const PartIndex> zones = zones_among(flow->grant().covers);
    const std::vector<PartIndex> passives = passives_covered_by(*flow);
    for (std::size_t hop = 0; (is_booked(*flow) || !zones.empty() || !passives.empty()) && hop < flow->hops(); ++hop) {
      if (flow->legs[hop].node == nullptr) continue;
      Resource& resource = resources_[flow->grant().hops[hop].resource];
      resource.covered.insert(zones.begin(), zones.end());
      resource.covered.insert(passives.begin(), passives.end());
      if (is_booked(*flow) && (resource.grants.empty() || resource.grants.back() != flow))
        resource.grants.push_back(flow);
    }
  }
}

const std::vector<std::int64_t>& ReserveArbiter::booked_on(ResourceIndex index) {
  list_flows();
  Resource& resource = resources_[index];
  if (!resource.booked.empty()) return resource.booked;
  resource.booked.resize(hyperperiod());
  resource.batches = book_grants(index, resource.grants, timing_, resource.booked);
  return resource.booked;
}

bool ReserveArbiter::Claim::meets(Slots slots) const {
  return std::ranges::any_of(budget, [&](const Draw& draw) {
    return ceil_div(slots.first + 1 - draw.first - draw.count, draw.period) <
           ceil_div(slots.end - draw.first, draw.period);
  });
}

// If a node is dead, no reserve was kept for a way around only one of its links, and a way through it is of no use.
bool ReserveArbiter::Claim::has_reserve(std::span<const Claim* const> around_nodes) const {
  if (defect.was_only_late || bypass.reserve == Bypass::none) return false;
  return bypass.reserve == Bypass::for_node || std::ranges::none_of(around_nodes, [&](const Claim* other) {
           const NodeIndex node = *other->bypass.far_node;
           return (other->defect.confirmed || began_together(defect, other->defect)) &&
                  (bypass.far_node == node || std::ranges::count(path, node) > 0);
         });
}

bool ReserveArbiter::Claim::yields_to_zone_of(const Claim& other) const {
  if (other.defect.was_only_late || other.bypass.reserve == Bypass::none || other.defect.is_doubted > defect.is_doubted)
    return false;
  return (other.defect.confirmed || began_together(defect, other.defect)) &&
         std::ranges::any_of(other.covered_zones, [&](PartIndex zone) {
           return std::ranges::binary_search(twins_zones, zone) && !std::ranges::binary_search(covered_zones, zone);
         });
}

std::vector<PartIndex> ReserveArbiter::Claim::suspects(std::span<Claim* const> others, Micros at_us) const {
  std::vector<PartIndex> parts;
  std::ranges::copy_if(twins_passives, std::back_inserter(parts), [&](PartIndex part) {
    return bypass.far_node && std::ranges::any_of(others, [&](const Claim* other) {
             return other->bypass.far_node && other->bypass.far_node != bypass.far_node && at_us < other->until_us &&
                    may_have_one_cause(defect, other->defect) &&
                    std::ranges::binary_search(other->twins_passives, part);
           });
  });
  return parts;
}

bool ReserveArbiter::Claim::yields_to_passive_of(const Claim& other, std::span<const PartIndex> suspects) const {
  return may_have_one_cause(defect, other.defect) && std::ranges::any_of(other.covered_passives, [&](PartIndex part) {
           return std::ranges::binary_search(suspects, part) && std::ranges::binary_search(twins_passives, part) &&
                  !std::ranges::binary_search(covered_passives, part);
         });
}

bool ReserveArbiter::Claim::goes_before(const Claim& other) const {
  if (defect.is_doubted != other.defect.is_doubted) return !defect.is_doubted;
  const auto was_brief = [](const protocol::Defect& one) { return one.ended && !one.confirmed; };
  if (was_brief(defect) != was_brief(other.defect)) return !was_brief(defect);
  if (!began_together(defect, other.defect) && !(defect.confirmed && other.defect.confirmed))
    return std::pair(defect.confirmed, -defect.from_us) > std::pair(other.defect.confirmed, -other.defect.from_us);
  const auto rank = [](const Claim& one) {
    return std::tuple(one.priority, -one.defect.from_us, -one.first_frame_us, one.grant);
  };
  return rank(*this) > rank(other);
}

absl::InlinedVector<ReserveArbiter::Rival, 8> ReserveArbiter::rivals_of(const Claim& own, ResourceIndex index,
                                                                        Slots wanted) {
  const Resource& resource = resources_[index];
  std::vector<Claim*> nearby;
  std::int64_t last = -1;
  ++searches_;
  for (std::int64_t slot = wanted.first; slot < wanted.end; ++slot) {
    const std::int64_t stretch = modulo(slot, hyperperiod()) / kStretch;
    if (std::exchange(last, stretch) == stretch) continue;
    for (Claim* claim : resource.by_stretch[stretch]) {
      if (std::exchange(claim->search, searches_) != searches_) nearby.push_back(claim);
    }
  }
  std::erase_if(nearby, [&](const Claim* claim) { return claim != &own && !claim->meets(wanted); });
  std::vector<const Claim*> around_nodes;
  for (Claim* claim : nearby) {
    update(*claim, index);
    const auto says_the_same = [&](const Claim* known) {
      return known->bypass == claim->bypass && known->defect.confirmed >= claim->defect.confirmed;
    };
    if (claim->bypass.reserve == Bypass::for_node && claim->bypass.far_node && !claim->defect.was_only_late &&
        wanted.first * timing_.slot_us < claim->until_us && std::ranges::none_of(around_nodes, says_the_same))
      around_nodes.push_back(claim);
  }
  const bool has_reserve = own.has_reserve(around_nodes);
  const std::vector<PartIndex> suspects = own.suspects(nearby, wanted.first * timing_.slot_us);
  const auto goes_first = [&](const Claim& other) {
    if (other.outranked || other.is_stopped_before) return false;
    if (own.yields_to_zone_of(other) != other.yields_to_zone_of(own)) return own.yields_to_zone_of(other);
    const bool yields = own.yields_to_passive_of(other, suspects);
    if (yields != other.yields_to_passive_of(own, suspects)) return yields;
    return other.has_reserve(around_nodes) == has_reserve ? other.goes_before(own) : !has_reserve;
  };
  absl::InlinedVector<Rival, 8> rivals;
  for (Claim* claim : nearby) {
    Claim& other = *claim;
    // The room of one that is freed may be a grant's by now, and must not count twice.
    if (&other == &own || other.is_freed) continue;
    Rival rival{&other};
    if (goes_first(other)) rival.first_until_us = other.until_us;
    for (const Slots& used : other.used) {
      if (used.first < wanted.end && wanted.first < used.end) rival.used.push_back(used);
    }
    if (wanted.first * timing_.slot_us < rival.first_until_us || !rival.used.empty())
      rivals.push_back(std::move(rival));
  }
  return rivals;
}

void ReserveArbiter::note_freed(const Flow& flow, Micros at_us) {
  const Micros stale_us = at_us - 2 * micros(timers::kMaxLag);
  for (const std::uint16_t hop : flow.hops_here) {
    const Micros taken_until_us = flow.legs[hop].taken_until_us;
    const ResourceIndex index = flow.grant().hops[hop].resource;
    // Only a fallback can want its earlier slots.
    if (taken_until_us < stale_us || (taken_until_us <= at_us && !resources_.contains(index))) continue;
    if (taken_until_us > at_us) overhangs_until_us_ = std::max(overhangs_until_us_, taken_until_us);
    std::vector<Freed>& freed = resources_[index].freed;
    std::erase_if(freed, [&](const Freed& one) { return one.taken_until_us < stale_us; });
    freed.push_back({flow.holding.id, at_us, std::max(at_us, taken_until_us)});
  }
}

void ReserveArbiter::forget_freed() {
  for (auto& [index, resource] : resources_) resource.freed.clear();
  overhangs_until_us_ = -kNever;
}

ReserveArbiter::Slots ReserveArbiter::slots_of(const Flow::Leg& leg, const Flow::Held& held, const FrameSlots& slots) {
  const std::int64_t first = leg.is_link ? std::max(held.ready, leg.runs.front().first) : held.done - held.work;
  return {slots.in_plant_time(first), slots.in_plant_time(held.done)};
}

bool ReserveArbiter::fits_beside_freed(const Flow& flow, const Flow::Held& held, const FrameSlots& slots,
                                       Micros freed_by_us) {
  const ResourceIndex index = flow.grant().hops[held.frame.hop].resource;
  const auto found = resources_.find(index);
  if (found == resources_.end()) return true;
  const Flow::Leg& leg = flow.legs[held.frame.hop];
  const Slots wanted = slots_of(leg, held, slots);
  std::vector<std::pair<Footprint, Micros>> needs;
  for (const Freed& freed : found->second.freed) {
    if (freed.at_us > freed_by_us || freed.taken_until_us <= wanted.first * timing_.slot_us) continue;
    if (const Flow* other = flows_.find(freed.grant); other != nullptr && other != &flow && other->removed())
      needs.emplace_back(footprint_on(index, *other, timing_), freed.taken_until_us);
  }
  if (needs.empty()) return true;
  const std::vector<std::int64_t>& booked = booked_on(index);
  const Resource& resource = resources_[index];
  return std::ranges::all_of(std::views::iota(wanted.first, wanted.end), [&](std::int64_t slot) {
    Demand demand(resource.batches, slot);
    std::int64_t taken = 0;
    for (const auto& [need, until_us] : needs) taken += slot * timing_.slot_us < until_us ? demand.add(need) : 0;
    const std::size_t at = static_cast<std::uint64_t>(slot) % booked.size();
    const std::int64_t claimed = at < resource.claimed.size() ? resource.claimed[at] : 0;
    return taken == 0 || booked[at] + claimed + taken <= capacity_of(leg, slot * timing_.slot_us);
  });
}

bool ReserveArbiter::admits_fallback(const Flow& fallback, const Flow::Held& held, const FrameSlots& slots) {
  const Flow::Leg& leg = fallback.legs[held.frame.hop];
  const ResourceIndex index = fallback.grant().hops[held.frame.hop].resource;
  const std::vector<std::int64_t>& booked = booked_on(index);
  Claim& own = claim_of(fallback, held);
  const Resource& resource = resources_[index];
  const Slots wanted = slots_of(leg, held, slots);
  own.outranked = false;
  // Mostly there is room for all, and ranking them would cost the square of their number.
  const bool has_room_for_all = std::ranges::all_of(std::views::iota(wanted.first, wanted.end), [&](std::int64_t slot) {
    const std::size_t at = static_cast<std::uint64_t>(slot) % booked.size();
    return booked[at] + resource.claimed[at] <= capacity_of(leg, slot * timing_.slot_us);
  });
  own.was_refused = (!has_room_for_all && !wins(own, leg, index, wanted)) ||
                    !fits_beside_freed(fallback, held, slots, own.was_refused ? kNever : fallback.installed_us);
  if (own.was_refused) return false;
  const std::int64_t forgotten = wanted.end - 2 * micros(timers::kMaxLag) / timing_.slot_us;
  std::erase_if(own.used, [&](const Slots& old) { return old.end < forgotten; });
  own.used.push_back(wanted);
  return true;
}

bool ReserveArbiter::wins(Claim& own, const Flow::Leg& leg, ResourceIndex index, Slots wanted) {
  const Resource& resource = resources_[index];
  const std::vector<std::int64_t>& booked = resource.booked;
  update(own, index);
  const auto rivals = rivals_of(own, index, wanted);
  bool is_taken = false;
  for (std::int64_t slot = wanted.first; slot < wanted.end && !own.outranked; ++slot) {
    Demand demand(resource.batches, slot);
    const std::int64_t need = demand.add(own.need);
    // A frame with a seat may lengthen its batch anywhere, depending on who else comes.
    if (need == 0 && (leg.seat == nullptr || own.need.seats.empty())) continue;
    const std::int64_t capacity = capacity_of(leg, slot * timing_.slot_us);
    std::int64_t room = capacity - booked[static_cast<std::uint64_t>(slot) % booked.size()] - need;
    for (const Rival& rival : rivals)
      room -= slot * timing_.slot_us < rival.first_until_us ? demand.add(rival.claim->need) : 0;
    // Frames are served at ticks, and not in the order of their slots, so a lower rank may have been here first.
    const auto has_slot = [&](const Slots& used) { return used.first <= slot && slot < used.end; };
    std::int64_t taken = 0;
    for (const Rival& rival : rivals)
      taken += std::ranges::any_of(rival.used, has_slot) ? demand.add(rival.claim->need) : 0;
    own.outranked = room < 0;
    is_taken |= room < taken;
  }
  return !is_taken;
}

}  // namespace hollowmere::dataplane
