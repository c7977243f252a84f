#include "healing/shuffle.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <tuple>

#include "admission/booking.h"
#include "ledger/failures/home.h"
#include "planner/grant_search.h"
#include "repair/protect_again.h"

namespace hollowmere::healing {
namespace {

// For one chain's sake, so many others may be asked to make way.
constexpr int kMostAsked = 64;

}  // namespace

Shuffle::Shuffle(planner::Planner& planner, const ledger::Tables& tables)
    : planner_(planner), tables_(tables), holders_(tables), chains_(tables.sorted_chains()) {}

Shuffle::Mover& Shuffle::mover_of(std::string_view id) {
  if (const auto known = movers_.find(id); known != movers_.end()) return known->second;
  const ChainPtr& chain = *std::ranges::lower_bound(chains_, id, {}, &Chain::id);
  return movers_[chain->id()] = {.chain = chain,
                                 .place = grants_of(*chain),
                                 .can_move = ledger::can_be_healed(tables_, *chain),
                                 .lacks = ledger::need_of(tables_, *chain).has_value()};
}

bool Shuffle::move(Mover& mover, Grants place, Purpose purpose) {
  if (place.empty() || !admission::book_all(planner_, place)) return false;
  admission::release_all(planner_, mover.place);
  Grants from = std::exchange(mover.place, place);
  moves_.push_back(
      {&mover,
       {mover.chain->id(), mover.chain->spec_revision, std::move(from), std::move(place), purpose, errand_},
       std::exchange(mover.lacks, false)});
  return true;
}

bool Shuffle::send_home(Mover& mover) {
  tries_left_ = kMostAsked;
  stuck_.clear();
  return go_home(mover, Purpose::heal);
}

bool Shuffle::go_home(Mover& mover, Purpose purpose) {
  if (!mover.home) mover.home = repair::proven_home(tables_, *mover.chain);
  const Grants& home = *mover.home;
  if (home.empty() || ledger::is_same_place(home, mover.place)) return false;
  const std::size_t before = moves_.size();
  mover.is_waiting = true;
  claimed_.insert(claimed_.end(), home.begin(), home.end());
  bool is_home = move(mover, home, purpose);
  while (!is_home && --tries_left_ >= 0) {
    Mover* blocker = in_the_way_of(home);
    if (blocker == nullptr || !make_way(*blocker)) break;
    is_home = move(mover, home, purpose);
  }
  claimed_.resize(claimed_.size() - home.size());
  mover.is_waiting = false;
  if (!is_home) undo_to(before);
  return is_home;
}

// In a circle of chains that sit in each other's homes, one has to step aside.
bool Shuffle::make_way(Mover& mover) {
  if (mover.is_waiting) return step_aside(mover);
  if (go_home(mover, Purpose::yield) || step_aside(mover)) return true;
  stuck_.insert(&mover);
  return false;
}

// Often only a fallback is in the way, and the rest can stay.
bool Shuffle::step_aside(Mover& mover) {
  const Spec& spec = *mover.chain->spec;
  admission::release_all(planner_, mover.place);
  book(claimed_);
  Grants kept = mover.place;
  std::erase_if(kept, [&](const GrantPtr& grant) { return !fits({grant}); });
  if (spec.standby || kept.empty() || kept.front() != mover.place.front()) kept.clear();
  book(mover.place);
  Grants place = search(mover, spec, kept, [&](const Grants& found) { return fits(found); });
  admission::release_all(planner_, claimed_);
  return move(mover, std::move(place), Purpose::yield);
}

// The planner does not know that new fallbacks can share the room of the old ones, so at first it does not see those.
Shuffle::Grants Shuffle::search(const Mover& mover, const Spec& spec, const Grants& kept,
                                absl::FunctionRef<bool(const Grants&)> will_do) {
  const auto plan = [&](const Grants& base, auto is_hidden) {
    Grants hidden;
    std::ranges::copy_if(mover.place, std::back_inserter(hidden), is_hidden);
    planner::PlanOptions options{.protects = base};
    if (!mover.place.empty()) options.release_us = mover.place.front()->release_us;
    admission::release_all(planner_, hidden);
    Grants place = admission::try_plan(planner_, spec, options);
    book(hidden);
    if (place.empty()) return place;
    place.insert(place.begin(), base.begin(), base.end());
    std::ranges::stable_partition(place, std::not_fn(&Grant::is_fallback));
    // Beside kept grants the planner offers what fallbacks it can, even slow ones. A repair would undo such a move.
    if (!base.empty() && !repair::is_protected_by(*tables_.plant, spec, place)) return Grants();
    return !ledger::is_same_place(place, mover.place) && will_do(place) && fits(place) ? place : Grants();
  };
  Grants place;
  if (std::ranges::any_of(mover.place, &Grant::is_fallback) || mover.chain->protection_missing) {
    if (!kept.empty()) place = plan(kept, [&](const GrantPtr& grant) { return std::ranges::count(kept, grant) == 0; });
    if (place.empty()) place = plan({}, &Grant::is_fallback);
  }
  return place.empty() ? plan({}, [](const GrantPtr& /*none*/) { return false; }) : place;
}

bool Shuffle::may_leave(const Mover& mover) const {
  return mover.can_move && !stuck_.contains(&mover) && !mover.chain->home.empty();
}

// Those that may leave, and share an overbooked slot with the target. If it lacks no slot, it lacks memory or
// processes.
std::vector<Shuffle::Mover*> Shuffle::rivals_of(const Grants& target) {
  const auto is_crowded = [&](const Grant& grant, const Hop& hop) {
    return planner_.search().bookings().occupancy().is_overbooked(grant, hop);
  };
  book(target);
  std::vector<ResourceIndex> crowded;
  std::vector<ResourceIndex> hosts;
  for (const GrantPtr& grant : target) {
    for (const Hop& hop : grant->hops) {
      if (std::ranges::count(crowded, hop.resource) == 0 && is_crowded(*grant, hop)) crowded.push_back(hop.resource);
    }
    for (const ProgramUse& use : grant->programs) hosts.push_back(node_resource(use.node));
  }
  const std::vector<ResourceIndex>& wanted = crowded.empty() ? hosts : crowded;
  const auto is_rival = [&](const GrantPtr& grant) {
    return std::ranges::any_of(grant->hops, [&](const Hop& hop) {
      return std::ranges::count(wanted, hop.resource) > 0 && (crowded.empty() || is_crowded(*grant, hop));
    });
  };
  std::vector<Mover*> rivals;
  absl::flat_hash_set<const Mover*> seen;
  const auto consider = [&](Mover& mover) {
    if (seen.insert(&mover).second && may_leave(mover) && std::ranges::any_of(mover.place, is_rival))
      rivals.push_back(&mover);
  };
  for (const ResourceIndex resource : wanted) {
    for (const Chain* chain : holders_.in_any_order(resource)) consider(mover_of(chain->id()));
  }
  for (const Move& move : moves_) consider(*move.mover);
  admission::release_all(planner_, target);
  return rivals;
}

// One of the chains that must leave for the target to fit. Null if it would not fit even so.
Shuffle::Mover* Shuffle::in_the_way_of(const Grants& target) {
  std::vector<Mover*> rivals = rivals_of(target);
  // Where there is a choice, those stay that are where they belong.
  std::ranges::sort(rivals, {}, [](const Mover* mover) {
    const Chain& chain = *mover->chain;
    const bool is_away = !chain.home.empty() && !ledger::is_same_place(mover->place, chain.home);
    return std::tuple(is_away, !mover->is_waiting, std::string_view(chain.id()));
  });
  for (const Mover* mover : rivals) admission::release_all(planner_, mover->place);
  auto next = rivals.begin();
  Mover* blocker = nullptr;
  if (admission::book_all(planner_, target)) {
    while (next != rivals.end() && admission::book_all(planner_, (*next)->place)) ++next;
    if (next != rivals.end()) blocker = *next;
    admission::release_all(planner_, target);
  }
  for (; next != rivals.end(); ++next) book((*next)->place);
  return blocker;
}

bool Shuffle::fits(const Grants& grants) {
  const bool is_booked = admission::book_all(planner_, grants);
  if (is_booked) admission::release_all(planner_, grants);
  return is_booked;
}

void Shuffle::book(const Grants& grants) {
  for (const GrantPtr& grant : grants) planner_.book(grant);
}

void Shuffle::undo_to(std::size_t count) {
  for (; moves_.size() > count; moves_.pop_back()) {
    const auto& [mover, leg, lacked] = moves_.back();
    admission::release_all(planner_, leg.to);
    book(mover->place = leg.from);
    mover->lacks = lacked;
  }
}

// A move joins the first wave in which it fits beside all that the earlier moves are yet to take.
std::vector<Itinerary::Leg> Shuffle::in_waves() {
  std::vector<Itinerary::Leg> legs;
  std::ranges::transform(moves_, std::back_inserter(legs), &Move::leg);
  undo_to(0);
  std::vector<Itinerary::Leg*> waiting;
  std::ranges::transform(legs, std::back_inserter(waiting), [](Itinerary::Leg& leg) { return &leg; });
  for (std::uint32_t wave = 0; !waiting.empty(); ++wave) {
    absl::flat_hash_set<std::string_view> seen;
    for (Itinerary::Leg* leg : waiting) {
      bool can_go = seen.insert(leg->id).second;
      for (const GrantPtr& grant : leg->to) can_go &= planner_.book(grant);
      leg->wave = can_go || leg == waiting.front() ? wave : wave + 1;
    }
    for (const Itinerary::Leg* leg : waiting) admission::release_all(planner_, leg->wave == wave ? leg->from : leg->to);
    std::erase_if(waiting, [&](const Itinerary::Leg* leg) { return leg->wave == wave; });
  }
  for (const Itinerary::Leg& leg : std::views::reverse(legs)) {
    admission::release_all(planner_, leg.to);
    book(leg.from);
  }
  return legs;
}

}  // namespace hollowmere::healing
