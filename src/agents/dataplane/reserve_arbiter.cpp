#include "dataplane/reserve_arbiter.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <ranges>
#include <span>

#include "model/pattern.h"
#include "model/sharing.h"
#include "model/timers.h"

namespace hollowmere::dataplane {
namespace {

constexpr std::int32_t kMostSlots = 1 << 16;  // more than any hyperperiod has
constexpr std::int32_t kStretch = 4;          // slots
constexpr Micros kConfirmed = 128;
constexpr Micros kAvoidsFarNode = 64;

bool is_booked(const Flow& flow) { return !flow.is_fallback && !flow.removed(); }

// The flow's runs on the resource other than seats, less what its chain's grants hold there. Of two grants, the earlier
// holds the slot.
std::vector<ReserveArbiter::Need> needs_on(ResourceIndex resource, const Flow& flow) {
  const std::vector<Flow*>& siblings = flow.siblings->flows;
  std::vector<const Grant*> others;
  const bool shares =
      flow.is_fallback || std::ranges::any_of(flow.legs, [](const Flow::Leg& leg) { return leg.shared != nullptr; });
  for (const Flow* other : siblings) {
    if (shares && is_booked(*other) && (flow.is_fallback || other->holding.id < flow.holding.id))
      others.push_back(&other->grant());
  }
  const auto source_of = [&](const Grant& grant) {
    return (*std::ranges::find(siblings, &grant, [](const Flow* one) { return &one->grant(); }))->path.front();
  };
  std::vector<ReserveArbiter::Need> needs;
  const auto add = [&](const Hop& hop, std::span<const Run> runs) {
    if (hop.resource != resource || hop.seats > 0) return;
    const Message message = flow.places[&hop - flow.grant().hops.data() + 1].message;
    for (const Run& run : runs) {
      std::int32_t instance = 0;
      for_each_in_pattern(flow.rate, {&run, 1}, [&](const Run& own) { needs.push_back({own, message, instance++}); });
    }
  };
  if (!others.empty()) {
    Sharing(source_of).for_each_beyond(flow.grant(), others, add);
  } else {
    for (const Hop& hop : flow.grant().hops) add(hop, hop.runs);
  }
  return needs;
}

// The seats on that resource of a chain's grants, or what its fallback needs besides.
std::vector<TakenSeat> seats_on(ResourceIndex resource, const Flow& flow, const Timing& timing) {
  if (is_link_resource(resource)) return {};
  std::vector<const Grant*> grants;
  for (const Flow* other : flow.siblings->flows) {
    if (is_booked(*other) || other == &flow) grants.push_back(&other->grant());
  }
  std::vector<TakenSeat> seats = seats_taken_by(grants, timing.slot_us);
  const PartIndex part = flow.is_fallback ? flow.grant().covers.front() : kGranted;
  std::erase_if(seats,
                [&](const TakenSeat& seat) { return node_resource(seat.node) != resource || seat.part != part; });
  return seats;
}

// Summed over all instances. `slot` counts from the start of plant time.
std::int64_t amount_in(std::span<const Run> runs, std::int64_t period, std::int64_t slot) {
  std::int64_t amount = 0;
  for (const Run& run : runs) {
    amount += run.amount *
              (ceil_div(std::int64_t{run.first} + run.count - slot, period) - ceil_div(run.first - slot, period));
  }
  return amount;
}

std::int32_t period_of(const Flow& flow, const Timing& timing) {
  return std::max(1, pattern_slots(flow.grant(), timing.slot_us));
}

std::int64_t capacity_of(const Flow::Leg& leg, Micros at_us) {
  return leg.is_link ? leg.port->capacity_at(at_us) : leg.node->spec.lanes;
}

std::int64_t modulo(std::int64_t slot, std::int64_t period) { return (slot % period + period) % period; }

// Calls `take` with each slot of the hyperperiod that an instance of the run falls on.
void for_each_slot(const Run& run, std::int64_t period, std::int64_t hyperperiod, auto take) {
  for (std::int64_t own = run.first; own < std::int64_t{run.first} + run.count; ++own) {
    for (std::int64_t slot = modulo(own, period); slot < hyperperiod; slot += period) take(slot);
  }
}

// Ascending. All of them, if its instances are not evenly spaced within each hyperperiod.
std::vector<std::int64_t> stretches_of(const Flow& flow, ResourceIndex resource, std::int32_t period,
                                       std::int32_t hyperperiod) {
  std::vector<bool> is_met(ceil_div(hyperperiod, kStretch), static_cast<bool>(flow.rate) || hyperperiod % period != 0);
  for (const Hop& hop : flow.grant().hops) {
    for (const Run& run : hop.resource == resource ? std::span<const Run>(hop.runs) : std::span<const Run>())
      for_each_slot(run, period, hyperperiod, [&](std::int64_t slot) { is_met[slot / kStretch] = true; });
  }
  std::vector<std::int64_t> stretches(is_met.size());
  std::iota(stretches.begin(), stretches.end(), 0);
  std::erase_if(stretches, [&](std::int64_t stretch) { return !is_met[stretch]; });
  return stretches;
}

}  // namespace

// What some fallbacks need of one slot together.
class ReserveArbiter::Demand {
 public:
  Demand(const Batches& granted, std::int64_t slot) : granted_(granted), slot_(slot) {}

  // Returns how much more that is with this one.
  std::int64_t add(const Claim& claim) {
    std::int64_t more = 0;
    for (const Need& need : claim.need) {
      const Run& run = need.run;
      std::int64_t start = run.first + (ceil_div(slot_ + 1 - run.first, claim.period) - 1) * claim.period;
      for (; start + run.count > slot_; start -= claim.period)
        more += send({claim.siblings, need.message, start - run.first + need.instance}, run.amount);
    }
    for (const TakenSeat& taken : claim.seats) {
      std::int64_t start = taken.first + (ceil_div(slot_ + 1 - taken.first, taken.period) - 1) * taken.period;
      for (; start + taken.seat->lengths.back() > slot_; start -= taken.period)
        more += seat({claim.siblings, &taken, start});
    }
    return more;
  }

 private:
  // The fallbacks of one chain carry each message of an instance once between them.
  using Sent = std::tuple<const Siblings*, Message, std::int64_t>;

  std::int64_t send(const Sent& one, std::int64_t amount) {
    auto* known = std::ranges::find(sent_, one, &std::pair<Sent, std::int64_t>::first);
    if (known == sent_.end()) known = &sent_.emplace_back(one, 0);
    const std::int64_t more = std::max<std::int64_t>(0, amount - known->second);
    known->second += more;
    return more;
  }

  struct Seated {
    const Siblings* siblings;
    const TakenSeat* taken;
    std::int64_t start;
  };

  std::int64_t seat(const Seated& one) {
    const Seat& kind = *one.taken->seat;
    const Batch* batch = one.start < 0 ? nullptr : granted_.find(kind.program, one.start, kind.lengths);
    std::int32_t frames = batch == nullptr ? 0 : batch->frames;
    for (const auto& [siblings, taken, start] : seated_) {
      if (start != one.start || taken->seat->program != kind.program || taken->seat->lengths != kind.lengths) continue;
      if (siblings == one.siblings && taken->stage == one.taken->stage) return 0;
      ++frames;
    }
    seated_.push_back(one);
    return amount_in(lanes_added(kind.lengths, frames, frames + 1), kind.lengths.back(), slot_ - one.start);
  }

  const Batches& granted_;
  std::int64_t slot_;
  absl::InlinedVector<std::pair<Sent, std::int64_t>, 8> sent_;  // with their amounts
  absl::InlinedVector<Seated, 8> seated_;
};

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
    claim.period = period_of(fallback, timing_);
    for (const Hop& hop : fallback.grant().hops) {
      if (hop.resource == index)
        for_each_in_pattern(fallback.rate, hop.runs, [&](const Run& run) { claim.budget.push_back(run); });
    }
    add_budget(resource, claim);
    for (const std::int64_t stretch : stretches_of(fallback, index, claim.period, hyperperiod()))
      resource.by_stretch[stretch].push_back(&claim);
  }
  return found->second;
}

void ReserveArbiter::add_budget(Resource& resource, const Claim& claim) const {
  // Instances that are not evenly spaced within each hyperperiod may fall on any slot.
  const std::int64_t period = std::gcd(claim.period, hyperperiod());
  for (const Run& run : claim.budget)
    for_each_slot(run, period, hyperperiod(), [&](std::int64_t slot) { resource.claimed[slot] += run.amount; });
}

// A need changes with the chain's other grants, as when its slots have become a grant.
void ReserveArbiter::update(Claim& claim, ResourceIndex index) {
  if (std::exchange(claim.version, flows_.version()) == flows_.version()) return;
  const Flow* flow = flows_.find(claim.grant);
  claim.need = flow == nullptr ? std::vector<Need>() : needs_on(index, *flow);
  claim.seats = flow == nullptr ? std::vector<TakenSeat>() : seats_on(index, *flow, timing_);
  if (flow == nullptr) return;
  claim.siblings = flow->siblings.get();
  claim.priority = flow->holding.spec->priority;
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
  const auto book = [&](std::span<const Run> runs, std::int64_t period, std::int32_t shift) {
    for (Run run : runs) {
      run.first += shift;
      for_each_slot(run, period, hyperperiod(), [&](std::int64_t slot) { resource.booked[slot] += run.amount; });
    }
  };
  resource.batches = {};
  absl::flat_hash_set<const Siblings*> seated;
  for (const Flow* flow : resource.grants) {
    for (const Need& need : needs_on(index, *flow)) book({&need.run, 1}, period_of(*flow, timing_), 0);
    if (flow->grant().seats.empty() || !seated.insert(flow->siblings.get()).second) continue;
    Batches::Change unused;
    for (const TakenSeat& seat : seats_on(index, *flow, timing_)) resource.batches.take(seat, 1, unused);
  }
  for (const Batch& batch : resource.batches.all())
    book(lanes_added(batch.lengths, 0, batch.frames), resource.batches.slots(), batch.first);
  return resource.booked;
}

bool ReserveArbiter::Claim::meets(Slots slots) const {
  return std::ranges::any_of(budget, [&](const Run& run) {
    return ceil_div(slots.first + 1 - run.first - run.count, period) < ceil_div(slots.end - run.first, period);
  });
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
  absl::InlinedVector<Rival, 8> rivals;
  for (Claim* claim : nearby) {
    Claim& other = *claim;
    if (&other == &own || !other.meets(wanted)) continue;
    update(other, index);
    Rival rival{&other};
    const Flow* flow = !other.outranked && other.rank() > own.rank() ? flows_.find(other.grant) : nullptr;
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
    const std::int64_t need = demand.add(own);
    // A frame with a seat may lengthen its batch anywhere, depending on who else comes.
    if (need == 0 && (leg.seat == nullptr || own.seats.empty())) continue;
    const std::int64_t capacity = capacity_of(leg, slot * timing_.slot_us);
    std::int64_t room = capacity - booked[static_cast<std::uint64_t>(slot) % booked.size()] - need;
    for (const Rival& rival : rivals)
      room -= slot * timing_.slot_us < rival.first_until_us ? demand.add(*rival.claim) : 0;
    // Frames are served at ticks, and not in the order of their slots, so a lower rank may have been here first.
    const auto has_slot = [&](const Slots& used) { return used.first <= slot && slot < used.end; };
    std::int64_t taken = 0;
    for (const Rival& rival : rivals) taken += std::ranges::any_of(rival.used, has_slot) ? demand.add(*rival.claim) : 0;
    own.outranked = room < 0;
    is_taken |= room < taken;
  }
  return !is_taken;
}

}  // namespace hollowmere::dataplane
