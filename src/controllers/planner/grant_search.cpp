#include "planner/grant_search.h"

#include <algorithm>
#include <array>
#include <map>
#include <utility>

#include "analysis/proof.h"
#include "model/plant_change.h"
#include "model/walk.h"

namespace hollowmere::planner {
namespace {

// From the tidiest placement to any at all.
constexpr std::array kPasses{Pass{Aim::cheap, false, 3}, Pass{Aim::cheap, true, 4}, Pass{Aim::quick, true, 9}};
constexpr std::array kSeatPasses{Pass{Aim::cheap, false, 4}, Pass{Aim::cheap, true, 3}, Pass{Aim::quick, true, 4}};
constexpr Slots kStepsOfHaste = 32;  // in a deadline
// After so many of the quickest routes, one that is too slow ends the search.
constexpr int kSlowTries = 2;
// After so many of them that a port has held up, each further one leaves the nodes of the last.
constexpr int kTriesOnTheSameNodes = 5;
constexpr Pass kForAnOffer{Aim::quick, true, 1, true};
constexpr int kLaddersPerRoute = 6;
// The bound search is most likely to help where the router's routes are too slow. Otherwise it is only one more try.
constexpr std::int64_t kEffortForAQuickerRoute = 500'000;
constexpr std::int64_t kEffortForOneMoreTry = 100'000;

}  // namespace

std::unique_ptr<GrantSearch::Ground> GrantSearch::ground_for(const PlantPtr& plant, std::unique_ptr<Ground> earlier) {
  Topology topology(plant);
  if (!earlier) return std::make_unique<Ground>(std::move(topology), Occupancy(plant));
  earlier->bookings.settle();
  if (topology.has_districts_of(earlier->topology) && !Rebooking(earlier->topology.plant(), *plant).concerns_any()) {
    earlier->topology = std::move(topology);
    earlier->bookings.extend_plant(plant);
    return earlier;
  }
  // Compute is priced by district, so all of it is metered again. That is little beside booking it.
  Occupancy booked = std::move(earlier->bookings).take_occupancy();
  booked.set_plant(plant);
  return std::make_unique<Ground>(std::move(topology), std::move(booked));
}

GrantSearch::GrantSearch(const PlantPtr& plant, GrantSearch* earlier)
    : ground_(ground_for(plant, earlier != nullptr ? std::move(earlier->ground_) : nullptr)),
      marks_(plant->part_bound()),
      costs_(topology_, bookings_, marks_, effort_),
      router_(topology_, bookings_, costs_, marks_, effort_),
      bound_search_(topology_, costs_, marks_, effort_),
      ladders_(topology_, effort_),
      placer_(bookings_, *plant, effort_),
      segments_(topology_, router_.ports(), placer_, effort_) {}

void GrantSearch::allow_effort(const Spec& spec, int searches) {
  constexpr std::int64_t kUsualHops = 12;
  if (brief_ && brief_->is_over) return effort_.allow(-1);
  ladders_.begin_request();
  const Topology::Distances to_sink = topology_.distances_to(spec.sink);
  std::uint16_t distance = Topology::kNoWay;
  for (const Topology::Arc& arc : topology_.exits(spec.source).switches)
    distance = std::min(distance, to_sink[arc.to_number]);
  const auto hops = distance == Topology::kNoWay
                        ? 0
                        : static_cast<std::int64_t>(static_cast<float>(distance) / topology_.link_distance());
  const std::int64_t each = 1'500'000 + 250 * std::int64_t{plant().timing().slots()} + 50 * std::ssize(plant().links());
  // A ladder's work grows with the square of its hops, and some chains have no short way.
  const std::int64_t far = std::clamp<std::int64_t>(400'000 * (hops - kUsualHops), 0, 15'000'000);
  effort_.allow(searches * std::min<std::int64_t>(each * (3 + std::ssize(spec.stages)) / 3, 10'000'000) + far);
}

bool GrantSearch::find_route(const Spec& spec, SearchFilter filter, Aim aim, bool thorough) {
  bookings_.focus(spec, filter.spares_batches);
  costs_.open(spec, filter, aim);
  if (!filter.empty && aim != Aim::any) costs_.set_horizon();
  if (brief_ && !filter.empty) return find_route_briefly(spec, aim);
  return (!thorough && router_.find(spec, false, route_)) || router_.find(spec, true, route_);
}

// A walk in vain goes through the whole plant, so each aim has only one.
bool GrantSearch::find_route_briefly(const Spec& spec, Aim aim) {
  if (aim == Aim::cheap && brief_->lacks_cheap_route) return false;
  if (router_.find(spec, false, route_, {.takes_one_tree = true})) return true;
  if (aim != Aim::cheap && router_.find(spec, false, route_)) return true;
  if (!costs_.filter().is_branch && !costs_.filter().takes_seats && !effort_.spent())
    (aim == Aim::cheap ? brief_->lacks_cheap_route : brief_->is_over) = true;
  return false;
}

const Route* GrantSearch::any_route(const Spec& spec, SearchFilter filter, bool thorough) {
  router_.begin_search();
  costs_.forget_strikes();
  return find_route(spec, filter, Aim::any, thorough) ? &route_ : nullptr;
}

// A job by itself is the quickest, so on an empty plant a batch adds nothing.
SearchResult GrantSearch::find(const Spec& spec, SearchFilter filter) {
  const bool takes_seats = offers_seats_ && std::ranges::any_of(spec.stages, &Stage::can_be_batched);
  if (filter.empty || spec.stages.empty() || (!takes_seats && !bookings_.open_batches().any()))
    return find_alone(spec, filter);
  SearchFilter among = filter;
  among.takes_seats = takes_seats;
  SearchResult seated = find_among_batches(spec, among);
  bookings_.focus(spec);
  if (seated.grant) return seated;
  SearchResult alone = find_alone(spec, filter);
  // With another phase or a later deadline, there may be a seat.
  alone.routed |= seated.routed;
  alone.ruled_out &= !seated.routed;
  alone.late = std::min(alone.late, seated.late);
  return alone;
}

// The lanes that open batches need to fill up are taken only when there are no others.
SearchResult GrantSearch::find_among_batches(const Spec& spec, SearchFilter filter) {
  SearchResult result;
  bool too_far = false;
  for (const bool spares : {true, false}) {
    filter.spares_batches = spares;
    router_.begin_search();
    if (spares && (hints_.near != nullptr || hints_.shares > 1)) try_hints(spec, filter, result);
    for (const Pass& pass : std::span(kSeatPasses).first(filter.gives_up_early ? 1 : spares ? 2 : 3)) {
      if (result.grant || !run_seat_pass(spec, filter, pass, result)) break;
    }
    if (result.grant || !filter.takes_seats || filter.gives_up_early) return result;
    too_far = costs_.reached_horizon() && !router_.has_ruled_out();
  }
  if (filter.wants_offer && result.late >= kForever && (too_far || result.routed)) find_offer(spec, filter, result);
  result.routed |= too_far;
  return result;
}

// Says whether there was a route. Most of the effort is left for the passes that follow.
bool GrantSearch::run_seat_pass(const Spec& spec, SearchFilter filter, const Pass& pass, SearchResult& result) {
  costs_.forget_strikes();
  const std::int64_t kept = effort_.left() * 3 / 4;
  for (int tried = 0; tried < pass.tries && !result.grant && effort_.left() > kept; ++tried) {
    if (!find_route(spec, filter, pass.aim, false)) return tried > 0;
    if (fit(spec, filter, pass, result) != Fit::too_slow) continue;
    if (std::ranges::none_of(route_, [](const Leg& leg) { return leg.seating.seats > 0; })) break;
    costs_.hurry(static_cast<std::int32_t>(1 + (deadline_slots(plant(), spec) << tried) / kStepsOfHaste));
  }
  return true;
}

SearchResult GrantSearch::find_alone(const Spec& spec, SearchFilter filter) {
  SearchResult result;
  router_.begin_search();
  if (!filter.empty && (hints_.near != nullptr || hints_.shares > 1)) try_hints(spec, filter, result);
  Progress progress{.kept_for_quick = effort_.left() / 2};
  for (const Pass& pass : kPasses) {
    if (!result.grant && !result.ruled_out && !progress.no_route) run_pass(spec, filter, pass, progress, result);
    if (filter.gives_up_early) return result;
  }
  progress.bounded |= result.full_stretches > 0 || is_slowed_by_headroom(filter);
  if (!result.grant && !progress.bounded && (result.routed || progress.reached_horizon) && !effort_.spent())
    try_quickest(spec, filter, kEffortForOneMoreTry, result);
  if (!result.grant && filter.wants_offer && result.late >= kForever && (progress.reached_horizon || progress.too_slow))
    find_offer(spec, filter, result);
  // A search that has found no slots on several of the quickest routes has its answer, even if it could not try them
  // all.
  result.gave_up |= !result.grant && !result.ruled_out && effort_.spent() && progress.quick_tries < 2;
  return result;
}

void GrantSearch::run_pass(const Spec& spec, SearchFilter filter, const Pass& pass, Progress& progress,
                           SearchResult& result) {
  const bool quick = pass.aim == Aim::quick;
  // An empty plant has nothing to keep tidy.
  if (!quick && (filter.empty || (progress.too_slow && is_slowed_by_headroom(filter)))) return;
  costs_.forget_strikes();
  int full_stretches = result.full_stretches;
  for (int tried = 0; tried < pass.tries && effort_.left() > (quick ? 0 : progress.kept_for_quick); ++tried) {
    if (!find_route(spec, filter, pass.aim, false)) {
      const bool too_far = (costs_.reached_horizon() || (brief_ && !quick)) && !router_.has_ruled_out();
      progress.reached_horizon |= too_far;
      // Only the quickest ways are sure to stay within the horizon.
      progress.no_route = !result.routed && (quick || !too_far);
      return;
    }
    const Fit outcome = fit(spec, filter, pass, result);
    if (effort_.spent()) return;
    // No other route leads around a stretch. Only a quicker one may help, since it lets the rate there be lower.
    if (std::exchange(full_stretches, result.full_stretches) < result.full_stretches && (!quick || tried > 0)) return;
    progress.too_slow |= outcome == Fit::too_slow;
    if (outcome == Fit::too_slow && is_slowed_by_headroom(filter)) return;
    progress.quick_tries += quick && outcome == Fit::no_slots ? 1 : 0;
    if (outcome == Fit::too_slow && !result.grant && quick && !std::exchange(progress.bounded, true))
      try_quickest(spec, filter, kEffortForAQuickerRoute, result);
    if (result.grant || result.ruled_out || (outcome == Fit::too_slow && (!quick || tried >= kSlowTries))) return;
    // The bursts in a port depend on their sender. A strike adds only to a node's own price, and so never outweighs
    // that of a dear one.
    if (quick && tried + 1 >= kTriesOnTheSameNodes && result.shortage && plant().is_paced(result.shortage->resource)) {
      for (const Leg& leg : route_) {
        if (!leg.is_link()) costs_.penalize(leg.resource);
      }
    }
  }
}

// Neither the router nor the exact search counts that time, so asking them again finds no quicker route.
bool GrantSearch::is_slowed_by_headroom(SearchFilter filter) {
  return segments_.needs_headroom() && !stretches().empty() && !filter.empty;
}

// Tries the quickest route past the horizon, to learn how late it is.
void GrantSearch::find_offer(const Spec& spec, SearchFilter filter, SearchResult& result) {
  costs_.forget_strikes();
  costs_.open(spec, filter, Aim::quick);
  if (router_.find(spec, false, route_) || router_.find(spec, true, route_)) fit(spec, filter, kForAnOffer, result);
  if (result.grant || !result.ruled_out || result.late >= kForever) return;
  // A quicker route than the router's may give a better deadline.
  if (find_quickest(spec, filter, BoundSearch::exact, deadline_slots(plant(), spec) + result.late - 1,
                    kEffortForOneMoreTry) == BoundSearch::found)
    fit(spec, filter, kForAnOffer, result);
}

void GrantSearch::try_hints(const Spec& spec, SearchFilter filter, SearchResult& result) {
  bookings_.focus(spec, filter.spares_batches);
  costs_.forget_strikes();
  costs_.open(spec, filter, Aim::cheap);
  if (router_.find(spec, false, route_, hints_)) fit(spec, filter, kPasses.front(), result);
}

// On an empty plant the answer decides whether the chain is impossible, so there it gets all the effort that is left.
BoundSearch::Outcome GrantSearch::find_quickest(const Spec& spec, SearchFilter filter, BoundSearch::View view,
                                                Slots limit, std::int64_t most_effort) {
  const std::int64_t kept = filter.empty ? 0 : std::max<std::int64_t>(effort_.left() - most_effort, 0);
  effort_.spend(kept);
  const BoundSearch::Outcome outcome =
      router_.lacks_a_stretch(spec) ? BoundSearch::none : bound_search_.find(spec, stretches(), view, limit, route_);
  if (outcome == BoundSearch::found) router_.add_stretches(spec, route_);
  effort_.spend(-kept);
  return outcome;
}

// The router's times are estimates. This settles whether any route can meet the deadline, and tries the quickest.
void GrantSearch::try_quickest(const Spec& spec, SearchFilter filter, std::int64_t most_effort, SearchResult& result) {
  const Slots deadline = deadline_slots(plant(), spec);
  BoundSearch::Outcome bound = find_quickest(spec, filter, BoundSearch::hopeful, deadline, most_effort);
  if (bound == BoundSearch::found) bound = find_quickest(spec, filter, BoundSearch::exact, deadline, most_effort);
  result.ruled_out = bound == BoundSearch::none;
  if (bound != BoundSearch::found) return;
  const Fit outcome = fit(spec, filter, kPasses.back(), result);
  // Two stages on one node compete for its lanes, which the bound search does not see.
  if (outcome != Fit::done && spec.stages.size() > 1 &&
      find_quickest(spec, filter, BoundSearch::apart, deadline, most_effort) == BoundSearch::found) {
    fit(spec, filter, kPasses.back(), result);
  }
}

// Starts with the cheapest ladder, and buys a shorter one for the time that the slots turn out to lose.
GrantSearch::Fit GrantSearch::fit(const Spec& spec, SearchFilter filter, const Pass& pass, SearchResult& result) {
  result.routed = true;
  // Paid in advance, since it also bounds the memory for a very long route.
  effort_.spend(std::ssize(route_) * (std::ssize(route_) / 2 + spec.period_us / plant().timing().slot_us / 2));
  if (effort_.spent()) return Fit::no_slots;
  segments_.open(spec, route_, filter);
  Slots allowed = deadline_slots(plant(), spec);
  for (const Leg& leg : route_) allowed -= leg.service;
  ladders_.open(spec, route_, pass.aim == Aim::quick);
  const Ladder* ladder = &ladders_.cheapest_within(allowed);
  const bool too_slow = ladder->span > allowed;
  Placer::Miss closest;
  if (too_slow && !pass.even_if_late) {
    closest = segments_.bottleneck();
    if (filter.empty && ladder->span < kForever) closest.late = ladder->span - allowed;
    learn(closest, allowed, result);
    return Fit::too_slow;
  }
  placer_.open(spec, route_, filter);
  for (const Ladder& waiting : waits_.ladders_for(topology_, spec, route_, filter, *ladder, allowed - ladder->span)) {
    std::optional<Grant> grant = segments_.place(waiting, pass.anywhere);
    if (!grant) continue;
    waits_.were_taken = true;
    if (accept(spec, filter, std::move(*grant), result)) return Fit::done;
    placer_.open(spec, route_, filter);
  }
  Slots span = allowed;
  for (int step = 0; step < kLaddersPerRoute && ladder->span < kForever; ++step) {
    if (std::optional<Grant> grant = segments_.place(*ladder, pass.anywhere)) {
      if (accept(spec, filter, std::move(*grant), result)) return Fit::done;
      break;
    }
    const Placer::Miss& miss = segments_.miss();
    if (miss.late < closest.late || step == 0) closest = miss;
    if (miss.late >= kForever) {
      if (ladder->rungs[miss.leg].offsets.size() == 1) break;
      thin_out(miss.leg, ladder->rungs[miss.leg]);
    } else {
      if (ladder->span > span || (!pass.anywhere && step > (filter.takes_seats ? 2 : 0))) break;
      span = ladder->span - miss.late - step;
    }
    const Ladder* next = &ladders_.cheapest_within(span);
    if (std::exchange(ladder, next) == next) break;
  }
  learn(closest, allowed, result);
  return too_slow ? Fit::too_slow : Fit::no_slots;
}

// The hop has no room for so many chances.
void GrantSearch::thin_out(std::size_t index, const Ladder::Rung& rung) {
  Leg& leg = route_[index];
  const float extra = std::min({static_cast<float>(rung.offsets.back()) / static_cast<float>(leg.service),
                                static_cast<float>(rung.offsets.size() - 1), leg.most - 1});
  leg.most = 1 + (leg.crowded || extra < leg.most - 1 ? 0.6F : 1) * extra;
  leg.crowded = true;
  ladders_.reconsider();
}

void GrantSearch::learn(const Placer::Miss& miss, Slots allowed, SearchResult& result) {
  if (miss.shortage.available < miss.shortage.needed && route_[miss.leg].cost > result.shortage_cost) {
    result.shortage = miss.shortage;
    result.shortage_cost = route_[miss.leg].cost;
  }
  result.late = std::min(result.late, miss.late);
  count_full_stretch(miss.shortage, result);
  if (miss.wait > 0) costs_.strike(route_[miss.leg].resource, std::min(miss.wait, std::max<Slots>(allowed, 1)));
  if (miss.wait > 0 && std::ranges::count(route_, route_[miss.leg].resource, &Leg::resource) > 1)
    costs_.penalize(route_[miss.leg].resource);
  // Another node brings other links and another phase, so each of the route's nodes shares the blame.
  for (const Leg& leg : route_) {
    if (!leg.is_link() || miss.wait == 0) costs_.strike(leg.resource, 0);
  }
}

void GrantSearch::count_full_stretch(const Shortage& shortage, SearchResult& result) {
  const auto passes = [&](const Stretch& one) { return std::ranges::count(one.links, shortage.resource) > 0; };
  const bool is_full = shortage.needed > 0 && std::ranges::any_of(stretches(), passes);
  if (is_full) count_hold_up(result);
  ports().note_shortage(is_full ? std::optional(shortage) : std::nullopt);
}

void GrantSearch::count_hold_up(SearchResult& result) {
  ++result.full_stretches;
  if (!brief_) return;
  brief_->is_over = true;
  effort_.allow(-1);
}

// The bound search looks at each stage by itself.
bool GrantSearch::has_memory(const Grant& grant) const {
  if (grant.programs.size() < 2) return true;
  std::map<NodeIndex, std::vector<std::size_t>> layers;
  for (const WalkedHop& job : jobs_of(grant)) layers[index_of_resource(job.resource)].push_back(job.stage());
  return std::ranges::all_of(layers, [&](const auto& node) { return costs_.has_memory(node.first, node.second); });
}

// A seat in an open batch was weighed without the grant's other jobs and instances, and the reserve only roughly. What
// is borrowed is checked by whoever borrows it.
bool GrantSearch::fits_as_booked(const GrantPtr& grant) {
  const auto needs_check = [&](const Leg& leg) {
    return leg.seating.start &&
           (std::ranges::count(route_, leg.resource, &Leg::resource) > 1 || bookings_.reserved(leg.resource) > 0 ||
            grant->rate || grant->period_us != plant().timing().hyperperiod_us);
  };
  if (bookings_.borrowing() != nullptr || std::ranges::none_of(route_, needs_check)) return true;
  const bool fits = bookings_.book(grant);
  bookings_.release(*grant);
  return fits;
}

bool GrantSearch::accept(const Spec& spec, SearchFilter filter, Grant grant, SearchResult& result) {
  bind_seats(grant, spec, plant());
  if (!filter.is_branch && analysis::proof_fault(plant(), spec, grant)) {
    result.gave_up = true;
    return false;
  }
  bind_to_chain(grant, spec);
  if (!has_memory(grant)) return false;
  const bool is_carried = carry().matters() && bookings_.borrowing() == nullptr;
  if (const auto overload = is_carried ? carry().overload_by(grant, filter.empty) : std::nullopt) {
    // No route leads around a host.
    if (std::ranges::count(stretches(), overload->node, &Stretch::host) > 0) count_hold_up(result);
    carry().expect_work_of(grant);
    return false;
  }
  if (const std::optional<Obstacle> obstacle =
          plant().has_segments() ? ports().obstacle_to(grant, effort_) : std::nullopt) {
    ports().note_cause(*obstacle);
    costs_.penalize(obstacle->cause);
    const Hop& hop = *std::ranges::find(grant.hops, obstacle->cause, &Hop::resource);
    result.shortage = {hop.resource,
                       std::int64_t{hop.runs.front().amount} * (spec.period_us / plant().timing().slot_us), 0};
    count_full_stretch(*result.shortage, result);
    return false;
  }
  if (spec.attached && !filter.empty && filter.twin == nullptr) {
    if (plant().has_segments())
      haste_.raise_rates(spec, grant, segments_.paces(), bookings_.levels().queues(),
                         [&](const Grant& one) { return !ports().obstacle_to(one, effort_); });
    if (!filter.is_branch) stagger(plant(), bookings_.occupancy(), spec, grant);
  }
  GrantPtr proven = std::make_shared<const Grant>(std::move(grant));
  if (!fits_as_booked(proven)) return false;
  result.grant = std::move(proven);
  return true;
}

}  // namespace hollowmere::planner
