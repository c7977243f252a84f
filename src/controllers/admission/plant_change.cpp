#include "admission/plant_change.h"

#include <fmt/format.h>
#include <algorithm>
#include <functional>

#include "admission/booking.h"
#include "analysis/service.h"
#include "job_pool/mirror.h"
#include "ledger/failures/ways_around.h"
#include "ledger/requests/plant_check.h"
#include "model/plant_change.h"
#include "model/routed_way.h"
#include "model/timers.h"
#include "repair/protect_again.h"

namespace hollowmere::admission {
namespace {

// A spoilt change is proposed for this version, which no plant has. Its answer then comes from the log, which knows its
// key, and not from a ledger that may be behind.
constexpr std::uint64_t kNoPlant = 0;

// Whether it needs other grants, however much room there is.
bool must_move(const Plant& present, const Plant& next, const Version& version) {
  std::vector<const Grant*> lasting;
  for (const Holding& holding : version.grants) {
    if (ledger::harm_to_grant(present, next, *holding.spec, *holding.grant)) return true;
    if (holding.phase != Phase::draining) lasting.push_back(holding.grant.get());
  }
  return ledger::slowdown_of(present, next, *version.spec, lasting).has_value();
}

// In the next plant, as if the leaving chains still had those of their grants whose parts are there.
Grants plan_beside(planner::Planner& planner, const Plant& next, const Spec& spec,
                   const std::vector<ChainPtr>& leaving) {
  Grants booked;
  for (const ChainPtr& chain : leaving) {
    for (const Holding& holding : chain->grants) {
      if (!any_part(next, *holding.grant, [&](PartIndex part) { return !next.has_part(part); }))
        planner.book(booked.emplace_back(holding.grant));
    }
  }
  Grants grants = try_plan(planner, spec);
  release_all(planner, booked);
  return grants;
}

}  // namespace

std::variant<ledger::SetPlant, RefusalPtr> change_plant(const ledger::Tables& tables, const Layout& wanted,
                                                        bool may_interrupt) {
  const Plant& present = *tables.plant;
  if (wanted.timing.slot_us != present.timing().slot_us ||
      wanted.timing.hyperperiod_us != present.timing().hyperperiod_us) {
    Refusal refusal{Reason::bad_input, "slot_us and hyperperiod_us cannot change while a cluster runs"};
    refusal.field = wanted.timing.slot_us != present.timing().slot_us ? "slot_us" : "hyperperiod_us";
    return std::make_shared<const Refusal>(std::move(refusal));
  }
  const auto shared = std::make_shared<const Plant>(renumber(present, wanted));
  const Plant& next = *shared;
  if (const std::optional<LinkIndex> trunk = trunk_with_other_trees(present, wanted, next)) {
    return std::make_shared<const Refusal>(Refusal{
        .reason = Reason::bad_input,
        .message = fmt::format(
            "trees: the change would alter the trees that the switches are configured with, such as on link {}; "
            "to keep them, copy `trees` from `hollowmere plant -o json` into the plant, and to replace them, copy it "
            "from `hollowmere validate FILE -o json`",
            next.links()[*trunk].id),
        .field = "trees"});
  }
  Refusal refusal{Reason::breaks_grants};
  for (const auto& [id, harm] : ledger::chains_broken_by(shared, tables, may_interrupt)) {
    if (refusal.chains.empty()) refusal.message = fmt::format("{} ({})", id, harm);
    refusal.chains.push_back(id);
  }
  if (refusal.chains.empty()) {
    std::optional<planner::Planner> empty;
    const auto can_part = [&](const Chain& /*chain*/, const Holding& standby) {
      if (!empty) empty.emplace(shared);
      return repair::can_be_apart(*empty, next, *standby.spec);
    };
    return ledger::SetPlant{.edit = edit_between(present, next),
                            .plant_version = tables.plant_version,
                            .proven_below = tables.next_grant,
                            .ways_around = ledger::changed_ways_around(tables, next, can_part),
                            .proven_at = tables.revision,
                            .ways_at = tables.revision,
                            .may_interrupt = may_interrupt};
  }
  refusal.message =
      fmt::format("the change would break {} chain{}, such as {}; drain the parts or move the chains first",
                  refusal.chains.size(), refusal.chains.size() == 1 ? "" : "s", refusal.message);
  return std::make_shared<const Refusal>(std::move(refusal));
}

std::optional<std::vector<ledger::Move>> moves_for_plant(const ledger::Tables& tables, const Layout& wanted,
                                                         bool may_interrupt) {
  const Plant& present = *tables.plant;
  const auto next = std::make_shared<const Plant>(renumber(present, wanted));
  planner::Planner now = job_pool::planner_for(tables);
  for (const PartIndex part : altered_parts(present, *next)) now.set_open(part, false);
  planner::Planner then(next);
  then.set_attached(tables.programs);
  for (PartIndex part = 0; part < next->part_bound(); ++part) {
    const bool is_old = part < present.part_bound() && present.has_part(part);
    if (next->has_part(part)) then.set_open(part, is_old && tables.health[part].takes_grants());
  }

  // Where a part shrinks, the higher priorities stay.
  std::vector<ChainPtr> chains = tables.sorted_chains();
  for (const ChainPtr& chain : chains) {
    if (ledger::unavoidable_harm_to(tables, *next, *chain, may_interrupt)) return std::nullopt;
  }
  std::ranges::stable_sort(chains, std::greater(), [](const ChainPtr& chain) { return chain->spec->priority; });
  std::vector<std::pair<ChainPtr, const Version*>> leaving;
  std::erase_if(chains, [&](const ChainPtr& chain) {
    for (const Version* version : chain->all_versions()) {
      if (must_move(present, *next, *version) || !book_all(then, grants_of(*version)))
        leaving.emplace_back(chain, version);
    }
    return leaving.empty() || leaving.back().first != chain;
  });

  // A new grant must hold in both plants, and in the present one beside the old grants.
  std::vector<ledger::Move> moves;
  for (const auto& [chain, version] : leaving) {
    const Spec& spec = *version->spec;
    ledger::Move& move = moves.emplace_back(
        ledger::Move{.id = spec.id, .revision = chain->revision, .is_upcoming = version != &chain->committed()});
    const auto take = [&](const Grants& grants) {
      const auto holds = [&](const GrantPtr& grant) {
        return tables.takes_grant(*grant) && !analysis::grant_fault(present, spec, *grant) &&
               !unrouted_stretch(present, spec, *grant) && !ledger::harm_to_grant(present, *next, spec, *grant);
      };
      if (grants.empty() || !std::ranges::all_of(grants, holds)) return false;
      std::vector<const Grant*> all(grants.size());
      std::ranges::transform(grants, all.begin(), &GrantPtr::get);
      if (ledger::slowdown_of(present, *next, spec, all) || ledger::slowdown_of(*next, present, spec, all) ||
          !book_all(now, grants))
        return false;
      const bool fits = book_all(then, grants);
      fits ? void(move.grants = grants) : release_all(now, grants);
      return fits;
    };
    if (!can_make_way(tables, *chain)) return std::nullopt;
    if (!take(try_plan(now, spec)) && !take(try_plan(then, spec)) && !take(plan_beside(then, *next, spec, chains)))
      return std::nullopt;
  }
  return moves;
}

bool PlantChanges::begin(RequestId id, const ledger::Ledger& ledger, const ledger::SetPlant& change) {
  if (change.plant_version != ledger.tables().plant_version) return false;
  const PlantChangePtr outcome = change_by(change.edit, ledger.plant());
  if (outcome->only_adds) return false;
  const PlantPtr& next = outcome->next;
  std::vector<PartIndex> parts = outcome->altered;  // which has the devices that get other hosts
  std::ranges::copy(outcome->rehomed, std::back_inserter(parts));
  if (parts.empty()) return false;
  Waiting waiting{next, change.plant_version, change.proven_at, change.may_interrupt};
  for (const ChainPtr& chain : ledger.chains_on(parts)) waiting.check(ledger, *chain);
  waiting_.emplace(id, std::move(waiting));
  return true;
}

void PlantChanges::end(RequestId id, const ledger::Ledger& ledger, ledger::SetPlant& change) {
  const Waiting waiting = std::move(waiting_.extract(id).mapped());
  if (waiting.spoilt ||
      !std::ranges::all_of(waiting.hosts, std::bind_front(ledger::is_heard, std::cref(ledger.tables()))))
    change.plant_version = kNoPlant;
}

// The ledger learns only after a lease that an agent is cut off.
bool PlantChanges::awaits_agents(RequestId id, const Context& context) {
  Waiting& waiting = waiting_.at(id);
  waiting.ready_us = std::min(waiting.ready_us, context.plant_now());
  return !waiting.spoilt && std::ranges::any_of(waiting.hosts, [&](NodeIndex host) {
    return is_heard(context.ledger().tables(), host) && context.heard_us(host) < waiting.ready_us;
  });
}

void PlantChanges::on_change(const ledger::Ledger& ledger, const Chain& chain) {
  for (auto& [id, waiting] : waiting_) waiting.check(ledger, chain);
  if (chain.state == State::displaced && chain.displacement) {
    displaced_.insert(chain.id());
    repairs_due_us_ = std::max(repairs_due_us_, chain.displacement->began_us() + micros(timers::kPromise));
  } else if (!displaced_.empty()) {
    displaced_.erase(chain.id());
  }
}

void PlantChanges::spoil_all() {
  for (auto& [id, waiting] : waiting_) waiting.spoilt = true;
  displaced_.clear();
  repairs_due_us_ = 0;
}

void PlantChanges::Waiting::check(const ledger::Ledger& ledger, const Chain& chain) {
  spoilt = spoilt || plant_version != ledger.tables().plant_version ||
           (chain.revision > proven_at && harm_to_chain(ledger.tables(), *next, chain, may_interrupt));
  if (spoilt) return;
  for (const Holding& holding : chain.grants) {
    for (const NodeIndex host : hosts_to_tell(ledger.tables(), *next, *holding.spec)) {
      if (is_heard(ledger.tables(), host)) hosts.insert(host);
    }
    if (holding.phase == Phase::draining) continue;
    for (const NodeIndex end : ends_changing_agents(ledger.tables(), *next, *holding.spec))
      hosts.insert(next->home(end));
  }
}

}  // namespace hollowmere::admission
