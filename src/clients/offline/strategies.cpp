#include "offline/strategies.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "analysis/hop_timing.h"
#include "planner/grant_search.h"

namespace hollowmere::offline {
namespace {

using planner::Aim;
using planner::kForever;
using planner::Ladder;
using planner::Slots;
using planner::Transit;

constexpr int kTriesForEachAim = 6;

class Comparison {
 public:
  Comparison(Strategy strategy, planner::GrantSearch& search, const Spec& spec)
      : strategy_(strategy),
        spec_(spec),
        search_(search),
        costs_(search.topology(), search.bookings(), search.marks(), search.effort()),
        router_(search.topology(), search.bookings(), costs_, search.marks(), search.effort()),
        placer_(search.bookings(), search.plant(), search.effort()) {
    search.allow_effort(spec);
    search.bookings().focus(spec);
  }

  std::optional<Grant> find() {
    if (strategy_ == Strategy::split_deadline) return try_once(Aim::any);
    for (const Aim aim : {Aim::cheap, Aim::quick}) {
      costs_.forget_strikes();
      for (int tried = 0; tried < kTriesForEachAim; ++tried) {
        if (std::optional<Grant> grant = try_once(aim)) return grant;
      }
    }
    return std::nullopt;
  }

 private:
  std::optional<Grant> try_once(Aim aim) {
    costs_.open(spec_, {}, aim);
    if (!router_.find(spec_, false, route_) && !router_.find(spec_, true, route_)) return std::nullopt;
    const Ladder ladder = build();
    if (ladder.span >= kForever || (strategy_ == Strategy::split_deadline && !fits_equal_shares(ladder)))
      return std::nullopt;
    placer_.open(spec_, route_, {});
    if (std::optional<Grant> grant = placer_.place(ladder, true)) return grant;
    for (const planner::Leg& leg : route_) {
      if (!leg.is_link() || &leg == &route_[placer_.miss().leg]) costs_.strike(leg.resource, 0);
    }
    return std::nullopt;
  }

  [[nodiscard]] Ladder build() const {
    const planner::Topology& topology = search_.topology();
    std::vector transits{&topology.transits()[topology.transit_after(node_resource(spec_.source))]};
    for (const planner::Leg& leg : route_)
      transits.push_back(&topology.transits()[topology.transit_after(leg.resource)]);
    const Transit to_deadline = transits.back()->delayed(planner::odd_us(search_.plant(), spec_));
    transits.back() = &to_deadline;
    const double risk = planner::allowed_risk(spec_);
    if (strategy_ == Strategy::p99_guards) {
      std::vector<Slots> guards(transits.size());
      std::ranges::transform(transits, guards.begin(), [](const Transit* transit) { return transit->guard(0.01); });
      return planner::guarded_ladder(guards);
    }
    if (strategy_ == Strategy::widened_slots && analysis::treats_as_independent(search_.plant(), spec_)) {
      const std::vector richness(route_.size(), planner::Richness{.chances = planner::Richness::kEverySlot});
      return planner::build_ladder(transits, richness, risk, search_.effort());
    }
    return planner::guarded_ladder(planner::least_guards(transits, risk, search_.effort()));
  }

  // Whether each message can do with an equal share of the time that the jobs leave.
  [[nodiscard]] bool fits_equal_shares(const Ladder& guards) const {
    Slots for_messages = planner::deadline_slots(search_.plant(), spec_);
    Slots longest = 0;
    for (Slots index = 0, message = 0; index < std::ssize(route_); ++index) {
      const planner::Leg& leg = route_[index];
      for_messages -= leg.is_link() ? 0 : leg.service;
      message = guards.rungs[index + 1].lead + (leg.is_link() ? message + leg.service : 0);
      longest = std::max(longest, message);
    }
    return longest * (std::ssize(spec_.stages) + 1) <= for_messages;
  }

  Strategy strategy_;
  const Spec& spec_;
  planner::GrantSearch& search_;
  planner::CostModel costs_;
  planner::Router router_;
  planner::Placer placer_;
  planner::Route route_;
};

}  // namespace

planner::Plan plan_by(Strategy strategy, planner::Planner& planner, const Spec& spec) {
  if (strategy == Strategy::ladders) return planner.plan(spec);
  if (spec.standby || spec.protection != Protection::none) {
    return Refusal{.reason = Reason::impossible,
                   .message = "only the strategy \"ladders\" plans standbys and protection",
                   .field = spec.standby ? "standby" : "protection"};
  }
  if (!is_line(spec))
    return Refusal{.reason = Reason::impossible, .message = "only the strategy \"ladders\" plans graphs and state"};
  std::optional<Grant> grant = Comparison(strategy, planner.search(), spec).find();
  if (!grant) return Refusal{.reason = Reason::no_room, .message = "this strategy found no place"};
  bind_to_chain(*grant, spec);
  const auto planned = std::make_shared<const Grant>(std::move(*grant));
  // The search weighs one hop at a time, and not what they add up to at an agent or in a node's memory.
  const bool fits = planner.book(planned);
  planner.release(*planned);
  if (!fits) return Refusal{.reason = Reason::no_room, .message = "the place that this strategy found is too small"};
  return std::vector{planned};
}

}  // namespace hollowmere::offline
