#include "planner/finder.h"

#include <algorithm>
#include <array>
#include <utility>

#include "analysis/proof.h"

namespace hollowmere::planner {
namespace {

// From the tidiest placement to any at all.
constexpr std::array kRounds{Round{Aim::cheap, false, 3}, Round{Aim::cheap, true, 4}, Round{Aim::quick, true, 9}};
constexpr int kLaddersPerRoute = 6;
constexpr std::int64_t kEffortForAnOffer = 200'000;

}  // namespace

Finder::Finder(const PlantPtr& plant, Strategy strategy)
    : strategy_(strategy),
      topology_(plant),
      bookings_(plant, topology_),
      marks_(plant->part_bound()),
      tariff_(topology_, bookings_, marks_, effort_),
      router_(topology_, tariff_, effort_),
      scout_(topology_, tariff_, effort_),
      shop_(topology_, strategy, effort_),
      placer_(bookings_, *plant, effort_) {}

void Finder::allow_effort(const Spec& spec, int searches) {
  constexpr std::int64_t kUsualHops = 12;
  const Topology::Distances to_sink = topology_.distances_to(spec.sink, effort_);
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

bool Finder::find_route(const Spec& spec, Lens lens, Aim aim, bool thorough) {
  bookings_.focus(spec.period_us / plant().timing().slot_us);
  tariff_.open(spec, lens, aim);
  return (!thorough && router_.find(spec, false, route_)) || router_.find(spec, true, route_);
}

const Route* Finder::any_route(const Spec& spec, Lens lens, bool thorough) {
  tariff_.forget_strikes();
  return find_route(spec, lens, Aim::any, thorough) ? &route_ : nullptr;
}

// For comparison: the nodes are chosen by price alone, and then each message must do with an equal share of the time
// that the jobs leave.
Finding Finder::find_with_split_deadline(const Spec& spec, Lens lens) {
  Finding finding{.routed = any_route(spec, lens) != nullptr};
  if (!finding.routed) return finding;
  shop_.open(spec, route_, true);
  const Ladder& guards = shop_.cheapest_within(kForever);
  Slots for_messages = deadline_slots(plant(), spec);
  Slots longest = guards.span >= kForever ? kForever : 0;
  for (Slots index = 0, message = 0; index < std::ssize(route_) && longest < kForever; ++index) {
    const Leg& leg = route_[index];
    for_messages -= leg.is_link() ? 0 : leg.service;
    message = guards.rungs[index + 1].lead + (leg.is_link() ? message + leg.service : 0);
    longest = std::max(longest, message);
  }
  finding.ruled_out = longest * (std::ssize(spec.stages) + 1) > for_messages;
  if (!finding.ruled_out) fit(spec, lens, kRounds.back(), finding);
  return finding;
}

Finding Finder::find(const Spec& spec, Lens lens) {
  if (strategy_ == Strategy::split_deadline) return find_with_split_deadline(spec, lens);
  Finding finding;
  if (!lens.empty && (hints_.near != nullptr || hints_.shares > 1)) try_hints(spec, lens, finding);
  if (finding.grant) return finding;
  const std::int64_t kept_for_quick = effort_.left() / 2;
  bool scouted = false;
  int quick_tries = 0;
  const auto over = [&] { return finding.grant || finding.ruled_out || !finding.routed || effort_.spent(); };
  for (const Round& round : kRounds) {
    const bool quick = round.aim == Aim::quick;
    tariff_.forget_strikes();
    // An empty plant has nothing to keep tidy.
    for (int tried = 0; tried < round.tries && (quick || (!lens.empty && effort_.left() > kept_for_quick)); ++tried) {
      const bool routed = find_route(spec, lens, round.aim, false);
      finding.routed |= routed;
      const Fit outcome = routed ? fit(spec, lens, round, finding) : Fit::no_slots;
      quick_tries += quick && outcome == Fit::no_slots && !effort_.spent() ? 1 : 0;
      if (!over() && outcome == Fit::too_slow && quick && !std::exchange(scouted, true))
        try_quickest(spec, lens, finding);
      if (over()) return concluded(std::move(finding), quick_tries);
      if (!routed || (outcome == Fit::too_slow && !quick)) break;
    }
  }
  if (!scouted) try_quickest(spec, lens, finding);
  return concluded(std::move(finding), quick_tries);
}

void Finder::try_hints(const Spec& spec, Lens lens, Finding& finding) {
  bookings_.focus(spec.period_us / plant().timing().slot_us);
  tariff_.forget_strikes();
  tariff_.open(spec, lens, Aim::cheap);
  if (router_.find(spec, false, route_, hints_)) fit(spec, lens, kRounds.front(), finding);
}

// A search that has found no slots on several of the quickest routes has its answer, even if it could not try them all.
Finding Finder::concluded(Finding finding, int quick_tries) const {
  finding.gave_up |= !finding.grant && !finding.ruled_out && effort_.spent() && quick_tries < 2;
  return finding;
}

// The router's times are estimates. This settles whether any route can meet the deadline, and tries the quickest.
void Finder::try_quickest(const Spec& spec, Lens lens, Finding& finding) {
  const Slots deadline = deadline_slots(plant(), spec);
  const auto scout = [&](Scout::View view, Slots limit) { return scout_.find(spec, view, limit, route_); };
  Scout::Verdict verdict = scout(Scout::hopeful, deadline);
  if (verdict == Scout::found) verdict = scout(Scout::exact, deadline);
  if (verdict == Scout::none) {
    finding.ruled_out = true;
    if (lens.empty) return;
    // With a little more work, a quicker route than the router's may give a better deadline to offer.
    const std::int64_t left = effort_.left();
    effort_.allow(std::min(left, kEffortForAnOffer));
    if (scout(Scout::exact, deadline + finding.late - 1) == Scout::found) fit(spec, lens, kRounds.back(), finding);
    effort_.allow(left - std::min(left, kEffortForAnOffer) + effort_.left());
    return;
  }
  if (verdict != Scout::found) return;
  const Fit outcome = fit(spec, lens, kRounds.back(), finding);
  finding.ruled_out = outcome == Fit::too_slow && strategy_ != Strategy::ladders;
  // Two stages on one node compete for its lanes, which the scout does not see.
  if (outcome != Fit::done && spec.stages.size() > 1 && scout(Scout::apart, deadline) == Scout::found) {
    fit(spec, lens, kRounds.back(), finding);
  }
}

// Starts with the cheapest ladder, and buys a shorter one for the time that the slots turn out to lose.
Finder::Fit Finder::fit(const Spec& spec, Lens lens, const Round& round, Finding& finding) {
  // Paid in advance, since it also bounds the memory for a very long route.
  effort_.spend(std::ssize(route_) * (std::ssize(route_) / 2 + spec.period_us / plant().timing().slot_us / 2));
  if (effort_.spent()) return Fit::no_slots;
  Slots allowed = deadline_slots(plant(), spec);
  for (const Leg& leg : route_) allowed -= leg.service;
  shop_.open(spec, route_, round.aim == Aim::quick);
  placer_.open(spec, route_, lens);
  const Ladder* ladder = &shop_.cheapest_within(allowed);
  const bool too_slow = ladder->span > allowed;
  Placer::Miss closest;
  Slots span = allowed;
  for (int step = 0; step < kLaddersPerRoute && ladder->span < kForever; ++step) {
    if (std::optional<Grant> grant = placer_.place(*ladder, round.anywhere)) {
      if (accept(spec, std::move(*grant), finding)) return Fit::done;
      break;
    }
    const Placer::Miss& miss = placer_.miss();
    if (miss.late < closest.late || step == 0) closest = miss;
    if (miss.late >= kForever) {
      if (ladder->rungs[miss.leg].offsets.size() == 1) break;
      thin_out(miss.leg, ladder->rungs[miss.leg]);
    } else {
      if (ladder->span > span || (!round.anywhere && step > 0)) break;
      span = ladder->span - miss.late - step;
    }
    const Ladder* next = &shop_.cheapest_within(span);
    if (std::exchange(ladder, next) == next) break;
  }
  learn(closest, allowed, finding);
  return too_slow ? Fit::too_slow : Fit::no_slots;
}

// The hop has no room for so many chances.
void Finder::thin_out(std::size_t index, const Ladder::Rung& rung) {
  Leg& leg = route_[index];
  const float extra = std::min({static_cast<float>(rung.offsets.back()) / static_cast<float>(leg.service),
                                static_cast<float>(rung.offsets.size() - 1), leg.most - 1});
  leg.most = 1 + (leg.crowded || extra < leg.most - 1 ? 0.6F : 1) * extra;
  leg.crowded = true;
  shop_.reconsider();
}

void Finder::learn(const Placer::Miss& miss, Slots allowed, Finding& finding) {
  if (miss.shortage.available < miss.shortage.needed && route_[miss.leg].cost > finding.shortage_cost) {
    finding.shortage = miss.shortage;
    finding.shortage_cost = route_[miss.leg].cost;
  }
  finding.late = std::min(finding.late, miss.late);
  if (miss.wait > 0) tariff_.strike(route_[miss.leg].resource, std::min(miss.wait, std::max<Slots>(allowed, 1)));
  if (miss.wait > 0 && std::ranges::count(route_, route_[miss.leg].resource, &Leg::resource) > 1)
    tariff_.shun(route_[miss.leg].resource);
  // Another node brings other links and another phase, so each of the route's nodes shares the blame.
  for (const Leg& leg : route_) {
    if (!leg.is_link() || miss.wait == 0) tariff_.strike(leg.resource, 0);
  }
}

bool Finder::accept(const Spec& spec, Grant grant, Finding& finding) {
  // The p99 guards are there to show what happens without a proof.
  if (strategy_ != Strategy::p99_guards && analysis::proof_fault(plant(), spec, grant)) {
    finding.gave_up = true;
    return false;
  }
  bind_to_chain(grant, spec);
  finding.grant = std::make_shared<const Grant>(std::move(grant));
  return true;
}

}  // namespace hollowmere::planner
