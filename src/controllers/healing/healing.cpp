#include "healing/healing.h"

#include <algorithm>
#include <functional>

#include "admission/make_room.h"
#include "healing/shuffle.h"
#include "ledger/failures/home.h"
#include "model/protection.h"
#include "planner/grant_search.h"
#include "repair/protect_again.h"

namespace hollowmere::healing {
namespace {

using job_pool::Grants;
using Mover = Shuffle::Mover;

// A wave is one log entry, and every move in it is work for the agents.
constexpr std::size_t kMostMoves = 512;
// A search for room that fails takes hundreds of plans.
constexpr std::size_t kMostSearchesForRoom = 8;
// A cycle of a gap counts as much as a detour by one more switch, there and back.
constexpr std::int64_t kLinksPerCycle = 2;
// A standby that shares one more zone with its twin is worse off than with any detour.
constexpr std::int64_t kLinksPerZone = 1'000;

class Search {
 public:
  Search(planner::Planner& planner, const ledger::Tables& tables, job_pool::Progress& progress)
      : planner_(planner), tables_(tables), progress_(progress), shuffle_(planner, tables) {}

  Healing run(Scope scope, const Misled& misled) {
    std::vector<Mover*> lacking;
    std::vector<Mover*> others;
    bool is_part_awaited = false;
    for (const ChainPtr& chain : shuffle_.chains()) {
      const bool waits = awaits_a_part(*chain);
      is_part_awaited |= waits;
      if (chain->state != State::revoked && (chain->home.empty() || waits)) continue;
      Mover& mover = shuffle_.mover_of(chain->id());
      if (mover.can_move && (mover.lacks || !misled.contains(chain->id())))
        (mover.lacks ? lacking : others).push_back(&mover);
    }
    for (std::vector<Mover*>* movers : {&lacking, &others}) {
      std::ranges::stable_sort(*movers, std::greater(), [](const Mover* mover) {
        return std::pair(mover->chain->spec->priority, mover->chain->over());
      });
    }
    bring_back(lacking);
    std::erase_if(lacking, [&](const Mover* mover) { return !mover->lacks || awaits_a_part(*mover->chain); });
    if (scope == Scope::all) {
      relieve_agents();
      for (Mover* mover : others) attempt(&Search::bring_home, *mover);
      for (Mover* mover : others) attempt(&Search::find_better, *mover);
      // It reads the tables, so it needs an itinerary to itself.
      for (Mover* mover : std::span(lacking).first(std::min(lacking.size(), kMostSearchesForRoom))) {
        if (shuffle_.size() == 0) attempt(&Search::make_room_for, *mover);
      }
    }
    const bool is_worn =
        !lacking.empty() || std::ranges::any_of(others, [&](const Mover* mover) { return is_worse_off(*mover); });
    return {{shuffle_.in_waves(), tables_.plant_version}, is_worn, is_part_awaited};
  }

 private:
  void attempt(bool (Search::*errand)(Mover&), Mover& mover) {
    if (progress_.abandoned || shuffle_.size() >= kMostMoves || !is_worse_off(mover)) return;
    shuffle_.begin_errand();
    if (!(this->*errand)(mover)) shuffle_.undo_errand();
  }

  // The highest priority leaves first, since the agent sheds from those that stay. No plan passes such an agent.
  void relieve_agents() {
    const auto is_on_slow_agent = [&](const GrantPtr& grant) {
      return grant->attached && std::ranges::any_of(agents_on(*tables_.plant, *grant), [&](NodeIndex node) {
               return has_become_too_slow(planner_.search().bookings().occupancy(), tables_, node);
             });
    };
    std::vector<Mover*> movers;
    for (const ChainPtr& chain : shuffle_.chains()) {
      if (std::ranges::any_of(chain->grants, is_on_slow_agent, &Holding::grant))
        movers.push_back(&shuffle_.mover_of(chain->id()));
    }
    std::ranges::stable_sort(movers, std::greater(), [](const Mover* mover) { return mover->chain->spec->priority; });
    for (Mover* mover : movers) {
      if (progress_.abandoned || shuffle_.size() >= kMostMoves) return;
      if (!mover->can_move || mover->lacks || std::ranges::none_of(mover->place, is_on_slow_agent)) continue;
      shuffle_.begin_errand();
      move_anywhere(*mover);
    }
  }

  // A revoked chain that cannot go home takes any place before one of a lower priority is readmitted.
  void bring_back(std::span<Mover* const> lacking) {
    std::vector<Mover*> left_out;
    std::size_t outranking = 0;  // so many of them have a higher priority than the present one
    for (Mover* mover : lacking) {
      const bool is_revoked = mover->chain->over();
      while (is_revoked && outranking < left_out.size() &&
             left_out[outranking]->chain->spec->priority > mover->chain->spec->priority)
        attempt(&Search::move_anywhere, *left_out[outranking++]);
      const auto takes_its_home = [&](Mover* higher) { return take_home_of(*mover->chain, *higher); };
      if (!is_revoked || std::ranges::none_of(std::span(left_out).first(outranking), takes_its_home))
        attempt(&Search::bring_home, *mover);
      if (is_revoked && mover->lacks) left_out.push_back(mover);
    }
  }

  // A search can miss the very place that a like chain has had.
  bool take_home_of(const Chain& lower, Mover& higher) {
    const Spec& spec = *higher.chain->spec;
    if (!higher.lacks || spec.source != lower.spec->source || spec.sink != lower.spec->sink) return false;
    Chain heir = *higher.chain;
    heir.home = lower.home;
    shuffle_.begin_errand();
    return shuffle_.move(higher, repair::proven_home(tables_, heir), Purpose::heal);
  }

  bool move_anywhere(Mover& mover) {
    const auto any = [](const Grants& /*place*/) { return true; };
    return shuffle_.move(mover, shuffle_.search(mover, *mover.chain->spec, {}, any), Purpose::heal);
  }

  bool bring_home(Mover& mover) {
    if (!shuffle_.send_home(mover)) return false;
    if (std::ranges::any_of(shuffle_.errand(), &Shuffle::Move::lacked)) return true;
    // Those that have stepped aside may find their own homes free now.
    for (std::size_t index = 0, moves = shuffle_.errand().size(); index < moves; ++index) {
      Mover& other = *shuffle_.errand()[index].mover;
      if (!other.chain->home.empty() && is_worse_off(other)) shuffle_.send_home(other);
    }
    std::int64_t saved = 0;
    for (const auto& [moved, leg, lacked] : shuffle_.errand())
      saved += cost_of(*moved, leg.from) - cost_of(*moved, leg.to);
    return saved > 0;
  }

  // The planner takes the first place that will do, so it is asked for a shorter gap as a client would.
  bool find_better(Mover& mover) {
    const std::int64_t cost = cost_of(mover, mover.place);
    const auto is_better = [&](const Grants& place) { return cost_of(mover, place) < cost; };
    const Spec& spec = *mover.chain->spec;
    const auto with_gap = [&](Micros gap_us) {
      Spec stricter = spec;
      stricter.survival_us = static_cast<std::int32_t>(std::min<Micros>(gap_us, spec.survival_us.value_or(INT32_MAX)));
      return shuffle_.search(mover, stricter, {}, is_better);
    };
    Grants place;
    const Micros at_home_us = gap_of(mover, mover.chain->home);
    if (const Micros gap_us = gap_of(mover, mover.place); gap_us > at_home_us) {
      place = with_gap(at_home_us);
      if (const Micros next_us = gap_us - longest_period_us(spec); place.empty() && next_us > at_home_us)
        place = with_gap(next_us);
    }
    if (place.empty()) place = shuffle_.search(mover, spec, {}, is_better);
    return shuffle_.move(mover, std::move(place), Purpose::heal);
  }

  bool make_room_for(Mover& mover) {
    const ledger::Put put{.spec = mover.chain->spec, .refusal = make_refusal(Reason::no_room, "")};
    admission::Request request{.decide = {.steps = {put}}};
    if (!admission::make_room(planner_, shuffle_.holders(), request, progress_)) return false;
    std::ranges::stable_sort(request.decide.moves, {}, &ledger::Move::wave);
    for (ledger::Move& move : request.decide.moves) {
      // A chain that no failure has touched never gives way.
      Mover& other = shuffle_.mover_of(move.id);
      if (other.chain->home.empty() || !shuffle_.move(other, std::move(move.grants), Purpose::yield)) return false;
    }
    return shuffle_.move(mover, std::get<ledger::Put>(request.decide.steps.front()).grants, Purpose::heal);
  }

  // While its failure lasts, the repairs have done for it what can be done.
  [[nodiscard]] bool awaits_a_part(const Chain& chain) const {
    const auto is_awaited = [&](PartIndex part) {
      return !is_well(tables_.health[part].condition) && tables_.health[part].mode == Mode::open;
    };
    return std::ranges::any_of(chain.home,
                               [&](const GrantPtr& grant) { return any_part(*tables_.plant, *grant, is_awaited); });
  }

  [[nodiscard]] Exposure exposure_at(const Mover& mover, const Grants& place) const {
    if (!asks_for_protection(*mover.chain->spec)) return {};
    std::vector<const Grant*> all;
    std::ranges::transform(ledger::lasting(place), std::back_inserter(all), &GrantPtr::get);
    return exposure_of(*tables_.plant, *mover.chain->spec, all);
  }
  [[nodiscard]] Micros gap_of(const Mover& mover, const Grants& place) const {
    return exposure_at(mover, place).gap_us;
  }

  // The links that carry its frames, its gap, and the zones that both it and its standby need.
  [[nodiscard]] std::int64_t cost_of(const Mover& mover, const Grants& place) const {
    const Exposure exposure = exposure_at(mover, place);
    std::int64_t cost = kLinksPerCycle * ceil_div(exposure.gap_us, longest_period_us(*mover.chain->spec));
    if (mover.chain->spec->standby) cost += kLinksPerZone * std::ranges::count_if(exposure.exposed, is_zone_part);
    for (const GrantPtr& grant : place)
      cost += grant->is_fallback() ? 0 : std::ranges::count_if(grant->hops, is_link_resource, &Hop::resource);
    return cost;
  }

  [[nodiscard]] bool is_worse_off(const Mover& mover) const {
    return mover.lacks || cost_of(mover, mover.place) > cost_of(mover, mover.chain->home);
  }

  planner::Planner& planner_;
  const ledger::Tables& tables_;
  job_pool::Progress& progress_;
  Shuffle shuffle_;
};

}  // namespace

bool has_become_too_slow(const Occupancy& booked, const ledger::Tables& tables, NodeIndex node) {
  const Machines& machines = tables.programs->machines;
  return machines.find(node) != nullptr && !booked.agent_loads().use_at(node, machines).fits();
}

Healing plan_healing(planner::Planner& planner, const ledger::Tables& tables, Scope scope, job_pool::Progress& progress,
                     const Misled& misled) {
  return Search(planner, tables, progress).run(scope, misled);
}

}  // namespace hollowmere::healing
