#include "dataplane/reserve_arbiter.h"

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <ranges>
#include <span>

#include "base/sorted.h"
#include "model/timers.h"

namespace hollowmere::dataplane {
namespace {

constexpr std::int32_t kMostSlots = 1 << 16;  // more than any hyperperiod has
constexpr std::int32_t kStretch = 4;          // slots
constexpr Micros kConfirmed = 128;
constexpr Micros kAvoidsFarNode = 64;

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

// A silent link may be a dead node. Then the reserve is meant for the fallbacks that avoid that node, and the others
// are of no use.
std::uint8_t ReserveArbiter::urgency_of(const protocol::Defect& defect, bool avoids_far_node) {
  const Micros lasted_ms = std::clamp<Micros>((defect.until_us - defect.from_us) / kMillisecond, 0, kAvoidsFarNode - 1);
  return static_cast<std::uint8_t>((defect.confirmed ? kConfirmed : lasted_ms) +
                                   (avoids_far_node ? kAvoidsFarNode : 0));
}

std::int32_t ReserveArbiter::hyperperiod() const {
  return std::clamp(timing_.hyperperiod_us / timing_.slot_us, 1, kMostSlots);
}

ReserveArbiter::Claim& ReserveArbiter::claim_of(const Flow& fallback, const Flow::Held& held, ResourceIndex index) {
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
  const auto [found, is_new] = resource.claims.try_emplace(id, Claim{.grant = id, .until_us = -kNever});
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
  if (flow == nullptr) return;
  claim.priority = flow->holding.spec->priority;
  claim.covers = flow->grant().covers;
  claim.path = flow->path;
}

void ReserveArbiter::claim(const Flow& fallback, const Flow::Held& held) {
  Claim& claim = claim_of(fallback, held, fallback.grant().hops[held.frame.hop].resource);
  if (held.due_us > claim.until_us) claim.since_us = held.due_us;
  claim.urgency = held.frame.urgency;
  // Its next frame may come later than a rival's, and at a rate it may also wait for its instance. What may be a false
  // alarm is soon forgotten.
  const Micros length_us = Cycles(fallback).length_us();
  const Micros late_us = claim.urgency >= kConfirmed ? micros(timers::kMaxLag) : 2 * micros(timers::kTick);
  const Micros lasts_us = length_us + fallback.rate.wait_us(length_us) + late_us;
  claim.until_us = std::max(claim.until_us, held.due_us + lasts_us);
}

bool ReserveArbiter::is_outranked(const Flow& fallback, const Flow::Held& held) {
  return claim_of(fallback, held, fallback.grant().hops[held.frame.hop].resource).outranked;
}

const std::vector<std::int64_t>& ReserveArbiter::booked_on(ResourceIndex index) {
  if (std::exchange(version_, flows_.version()) != version_) {
    for (auto& [each, resource] : resources_) resource.grants.clear(), resource.booked.clear();
    for (const Flow* flow : flows_.all()) {
      for (std::size_t hop = 0; is_booked(*flow) && hop < flow->hops(); ++hop) {
        if (flow->legs[hop].node == nullptr) continue;
        std::vector<const Flow*>& grants = resources_[flow->grant().hops[hop].resource].grants;
        if (grants.empty() || grants.back() != flow) grants.push_back(flow);
      }
    }
  }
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

// A way around a link yields to the ways around a node only if it leads through that node, which may be the one failure
// behind both silences. Otherwise they are two failures, and the priorities decide.
std::tuple<int, std::int32_t, Micros, GrantId> ReserveArbiter::Claim::rank(std::span<const PartIndex> avoided) const {
  const auto is_avoided = [&](NodeIndex node) { return std::ranges::binary_search(avoided, node_part(node)); };
  const bool is_of_use = urgency == kConfirmed && std::ranges::none_of(path, is_avoided);
  return {is_of_use ? kConfirmed + kAvoidsFarNode : urgency, priority, -since_us, grant};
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
  std::vector<PartIndex> avoided;
  for (Claim* claim : nearby) {
    update(*claim, index);
    if (claim->urgency > kConfirmed && wanted.first * timing_.slot_us < claim->until_us)
      avoided.insert(avoided.end(), claim->covers.begin(), claim->covers.end());
  }
  sort_and_drop_repeats(avoided);
  const auto own_rank = own.rank(avoided);
  absl::InlinedVector<Rival, 8> rivals;
  for (Claim* claim : nearby) {
    Claim& other = *claim;
    if (&other == &own) continue;
    Rival rival{&other};
    const Flow* flow = !other.outranked && other.rank(avoided) > own_rank ? flows_.find(other.grant) : nullptr;
    if (flow != nullptr) rival.first_until_us = std::min(other.until_us, flow->until_us);
    for (const Slots& used : other.used) {
      if (used.first < wanted.end && wanted.first < used.end) rival.used.push_back(used);
    }
    if (wanted.first * timing_.slot_us < rival.first_until_us || !rival.used.empty())
      rivals.push_back(std::move(rival));
  }
  return rivals;
}

bool ReserveArbiter::admits(const Flow& fallback, const Flow::Held& held, const FrameSlots& slots) {
  const Flow::Leg& leg = fallback.legs[held.frame.hop];
  const ResourceIndex index = fallback.grant().hops[held.frame.hop].resource;
  const std::vector<std::int64_t>& booked = booked_on(index);
  Claim& own = claim_of(fallback, held, index);
  const Resource& resource = resources_[index];
  const std::int64_t first = leg.is_link ? std::max(held.ready, leg.runs.front().first) : held.done - held.work;
  const Slots wanted{slots.in_plant_time(first), slots.in_plant_time(held.done)};
  own.outranked = false;
  // Mostly there is room for all, and ranking them would cost the square of their number.
  const bool has_room_for_all = std::ranges::all_of(std::views::iota(wanted.first, wanted.end), [&](std::int64_t slot) {
    const std::size_t at = static_cast<std::uint64_t>(slot) % booked.size();
    return booked[at] + resource.claimed[at] <= capacity_of(leg, slot * timing_.slot_us);
  });
  if (!has_room_for_all && !wins(own, leg, index, wanted)) return false;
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
