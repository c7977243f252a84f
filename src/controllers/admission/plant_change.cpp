#include "admission/plant_change.h"

#include <fmt/format.h>
#include <algorithm>
#include <functional>

#include "admission/booking.h"
#include "analysis/service.h"
#include "job_pool/mirror.h"
#include "ledger/state_rules.h"
#include "ledger/ways_around.h"
#include "model/graph.h"
#include "model/plant_change.h"
#include "model/protection.h"
#include "model/timers.h"
#include "model/ways.h"
#include "repair/protect_again.h"

namespace hollowmere::admission {
namespace {

// A spoilt change is proposed for this version, which no plant has. Its answer then comes from the log, which knows its
// key, and not from a ledger that may be behind.
constexpr std::uint64_t kNoPlant = 0;

std::vector<PartIndex> sorted_alterations(const Plant& present, const Plant& next) {
  std::vector<PartIndex> parts = altered_parts(present, next);
  std::ranges::sort(parts);
  return parts;
}

bool touches(const Plant& present, const Holding& holding, const std::vector<PartIndex>& altered) {
  const auto is_altered = [&](PartIndex part) { return std::ranges::binary_search(altered, part); };
  return any_part(present, *holding.grant, is_altered) ||
         std::ranges::any_of(holding.grant->without, is_altered, node_part);
}

// A sender picks its way by an address, which it could not change at the same instant as the switches do.
std::optional<std::string> readdressing_of(const Plant& present, const Plant& next, const Grant& grant) {
  for (const Segment& segment : segments_of(grant.hops)) {
    if (way_of(present, segment) != way_of(next, segment))
      return fmt::format("its segment from {} would be on another tree", next.nodes()[segment.sender(next)].id);
  }
  return std::nullopt;
}

// Why a grant would not hold in the next plant. `booked` has at least every grant on an altered part.
std::optional<std::string> break_of(const Plant& present, const Plant& next, const Occupancy& booked,
                                    const Holding& holding) {
  const Grant& grant = *holding.grant;
  PartIndex gone = 0;
  if (any_part(present, grant, [&](PartIndex part) { return !next.has_part(gone = part); }))
    return fmt::format("it uses {}", next.part_id(gone));
  if (auto fault = analysis::grant_fault(next, *holding.spec, grant)) return fault;
  if (auto fault = readdressing_of(present, next, grant)) return fault;
  for (const Hop& hop : grant.hops) {
    const std::int32_t capacity = next.capacity(hop.resource);
    if (capacity >= present.capacity(hop.resource)) continue;
    if (booked.row(hop.resource).empty()) continue;
    if (const std::int32_t most = std::ranges::max(booked.row(hop.resource)); most > capacity)
      return fmt::format("{} would hold {} of {} in a slot", next.part_id(part_of(hop.resource)), most, capacity);
  }
  for (const ProgramUse& use : grant.programs) {
    const Node& node = next.nodes()[use.node];
    if (const auto used = booked.programs().used_mb(use.node); node.memory_mb && used > *node.memory_mb)
      return fmt::format("{} would hold programs of {} MB in {} MB", node.id, used, *node.memory_mb);
  }
  return std::nullopt;
}

// What all grants would take of the next plant's agents and queues. That does not depend on the altered parts alone: a
// device that gets another agent takes its load along, and a slower cable makes larger bursts in the ports after it.
class SteadyLoads {
 public:
  SteadyLoads(const Plant& next, const ledger::Tables& tables) : next_(next), queues_(next) {
    tables.chains.for_each([&](const ChainPtr& chain) {
      if (!chain) return;
      absl::InlinedVector<const Grant*, 4> grants;
      for (const Holding& holding : chain->grants) grants.push_back(holding.grant.get());
      add_carry_loads(next, grants, 1, carried_);
      if (!tables.plant->has_segments()) return;
      const auto is_broken = [&](const Grant* grant) { return !keeps_to_ways(next, *grant); };
      grants.erase(std::remove_if(grants.begin(), grants.end(), is_broken), grants.end());
      for (const PortDraw& draw : port_draws_of(next, grants)) queues_.add(draw, 1);
    });
  }

  [[nodiscard]] std::optional<std::string> overload_of(const Grant& grant) const {
    if (const std::optional<NodeIndex> agent = overloaded_agent(next_, carried_, grant)) {
      const Node& node = next_.nodes()[*agent];
      return fmt::format("{} would carry {}", node.id, describe_carry(node, carried_.at(*agent)));
    }
    for (const Hop& hop : grant.hops) {
      const Queues::Fill fill = queues_.fill(hop.resource);
      if (const auto limit = queues_.limit_passed(hop.resource, fill)) {
        return fmt::format("link {} would be overbooked: {}", next_.part_id(part_of(hop.resource)),
                           queues_.describe(hop.resource, fill, *limit));
      }
    }
    return std::nullopt;
  }

 private:
  const Plant& next_;
  Queues queues_;
  CarryLoads carried_;
};

// A failure is noticed later over a longer link, also if every grant still proves its deadline.
std::optional<std::string> slowdown_of(const Plant& present, const Plant& next, const Spec& spec,
                                       std::span<const Grant* const> grants) {
  if (!spec.survival_us || spec.protection == Protection::none) return std::nullopt;
  Exposure then = exposure_of(next, spec, grants);
  // A zone that the change puts on its path is no slower to notice. The chain gets a way around it afterwards.
  std::erase_if(then.missing,
                [&](PartIndex part) { return is_zone_part(part) && std::ranges::count(then.exposed, part) > 0; });
  if (std::ranges::includes(exposure_of(present, spec, grants).missing, then.missing)) return std::nullopt;
  return fmt::format("a failure would leave a gap of {} us, and its survival_us is {}", then.gap_us, *spec.survival_us);
}

// Of its present spec or its timed change.
std::optional<std::string> slowdown_of(const Plant& present, const Plant& next, const Version& chain) {
  for (const Holding& first : chain.grants) {
    if (!first.spec->survival_us || first.phase == Phase::draining) continue;
    std::vector<const Grant*> grants;
    for (const Holding& holding : chain.grants) {
      if (holding.generation == first.generation && holding.phase != Phase::draining)
        grants.push_back(holding.grant.get());
    }
    if (grants.front() != first.grant.get()) continue;
    if (auto fault = slowdown_of(present, next, *first.spec, grants)) return fault;
  }
  return std::nullopt;
}

// The spec's sources and sinks that the next plant gives to another agent.
std::vector<NodeIndex> ends_changing_agents(const ledger::Tables& tables, const Plant& next, const Spec& spec) {
  const Plant& present = *tables.plant;
  std::vector<NodeIndex> ends;
  for (const NodeIndex end : ends_of(spec)) {
    if (!present.has_part(node_part(end)) || !next.has_part(node_part(end))) continue;
    const NodeIndex to = next.home(end);
    if (to >= present.nodes().size() || tables.addresses[to] != tables.addresses[present.home(end)])
      ends.push_back(end);
  }
  return ends;
}

bool is_heard(const ledger::Tables& tables, NodeIndex node) {
  return tables.plant->has_part(node_part(node)) && is_well(tables.health[node_part(node)].condition);
}

// A device's program attaches to the agent in which the device lives, and cannot follow it to another. A simulated
// device can, but stops until that agent has heard of it, which is an interruption.
std::optional<std::string> eviction_of(const ledger::Tables& tables, const Plant& next, const Chain& chain,
                                       bool may_interrupt) {
  const Plant& present = *tables.plant;
  for (const Holding& holding : chain.grants) {
    if (holding.phase == Phase::draining) continue;
    for (const NodeIndex end : ends_changing_agents(tables, next, *holding.spec)) {
      const std::string& device = present.nodes()[end].id;
      const std::string& to = next.nodes()[next.home(end)].id;
      if (holding.spec->attached) {
        return fmt::format("{} would leave the agent of {}, which has its program, for that of {}; retire the chain",
                           device, present.nodes()[present.home(end)].id, to);
      }
      if (!is_heard(tables, next.home(end)))
        return fmt::format("{} would go to the agent of {}, which is not heard; wait until it is", device, to);
      if (!may_interrupt)
        return fmt::format("{} would go to the agent of {}, which can cost cycles; allow that with interrupt", device,
                           to);
    }
  }
  return std::nullopt;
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
  const Plant next(renumber(present, wanted));
  const auto layout = std::make_shared<const Layout>(next.layout());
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
  const std::vector<PartIndex> altered = sorted_alterations(present, next);

  Occupancy booked(tables.plant);
  const std::vector<ChainPtr> chains = altered.empty() ? std::vector<ChainPtr>() : tables.sorted_chains();
  for (const ChainPtr& chain : chains) {
    for (const Holding& holding : chain->grants) {
      if (touches(present, holding, altered)) booked.book(holding.grant);
    }
  }
  const SteadyLoads loads(next, tables);
  Refusal refusal{Reason::breaks_grants};
  for (const ChainPtr& chain : chains) {
    std::optional<std::string> fault;
    for (const Holding& holding : chain->grants) {
      if (!fault && touches(present, holding, altered)) fault = break_of(present, next, booked, holding);
      if (!fault) fault = loads.overload_of(*holding.grant);
    }
    if (!fault) fault = slowdown_of(present, next, *chain);
    if (!fault) fault = eviction_of(tables, next, *chain, may_interrupt);
    if (!fault) fault = ledger::harm_to_state(next, *chain);
    if (!fault) continue;
    if (refusal.chains.empty()) refusal.message = fmt::format("{} ({})", chain->id(), *fault);
    refusal.chains.push_back(chain->id());
  }
  if (refusal.chains.empty()) {
    std::optional<planner::Planner> empty;
    const auto can_part = [&](const Chain& /*chain*/, const Holding& standby) {
      if (!empty) empty.emplace(std::make_shared<const Plant>(*layout));
      return repair::can_be_apart(*empty, next, *standby.spec);
    };
    return ledger::SetPlant{.layout = layout,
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
  const std::vector<PartIndex> altered = sorted_alterations(present, *next);
  planner::Planner now = job_pool::planner_for(tables);
  for (const PartIndex part : altered) now.set_open(part, false);
  planner::Planner then(next);
  then.set_attached(tables.programs);
  for (PartIndex part = 0; part < next->part_bound(); ++part) {
    const bool is_old = part < present.part_bound() && present.has_part(part);
    if (next->has_part(part)) then.set_open(part, is_old && tables.health[part].takes_grants());
  }

  // Where a part shrinks, the higher priorities stay.
  std::vector<ChainPtr> chains = tables.sorted_chains();
  if (std::ranges::any_of(
          chains, [&](const ChainPtr& chain) { return eviction_of(tables, *next, *chain, may_interrupt).has_value(); }))
    return std::nullopt;
  std::ranges::stable_sort(chains, std::greater(), [](const ChainPtr& chain) { return chain->spec->priority; });
  const Occupancy nothing(tables.plant);
  const auto breaks = [&](const Holding& holding) {
    return touches(present, holding, altered) && break_of(present, *next, nothing, holding);
  };
  std::vector<std::pair<ChainPtr, const Version*>> leaving;
  std::erase_if(chains, [&](const ChainPtr& chain) {
    for (const Version* version : chain->all_versions()) {
      if (std::ranges::any_of(version->grants, breaks) || slowdown_of(present, *next, *version) ||
          !book_all(then, grants_of(*version)))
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
               !analysis::grant_fault(*next, spec, *grant) && !readdressing_of(present, *next, *grant);
      };
      if (grants.empty() || !std::ranges::all_of(grants, holds)) return false;
      std::vector<const Grant*> all(grants.size());
      std::ranges::transform(grants, all.begin(), &GrantPtr::get);
      if (slowdown_of(present, *next, spec, all) || slowdown_of(*next, present, spec, all) || !book_all(now, grants))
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
  const auto next = std::make_shared<const Plant>(*change.layout);
  Waiting waiting{next,
                  sorted_alterations(ledger.plant(), *next),
                  change.plant_version,
                  change.proven_below,
                  change.proven_at,
                  change.may_interrupt};
  if (waiting.altered.empty()) return false;
  std::vector<PartIndex> parts = waiting.altered;
  for (NodeIndex node = 0; node < ledger.plant().nodes().size(); ++node) {
    if (ledger.plant().home(node) != next->home(node)) parts.push_back(node_part(node));
  }
  for (const ChainPtr& chain : ledger.chains_on(parts)) waiting.check(ledger, *chain);
  waiting_.emplace(id, std::move(waiting));
  return true;
}

void PlantChanges::end(RequestId id, const ledger::Ledger& ledger, ledger::SetPlant& change) {
  change.proven_below = ledger.tables().next_grant;
  change.proven_at = ledger.tables().revision;
  const Waiting waiting = std::move(waiting_.extract(id).mapped());
  if (waiting.spoilt || !std::ranges::all_of(waiting.hosts, std::bind_front(is_heard, std::cref(ledger.tables()))))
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
  const Plant& present = ledger.plant();
  const auto breaks = [&](const Holding& holding) {
    if (holding.id < proven_below && chain.spec_revision <= proven_at) return false;
    // Any part that stays in an altered form can fill the queues of a new segment, and to add them all up takes too
    // long.
    if (std::ranges::any_of(holding.grant->hops, &Hop::is_paced) &&
        std::ranges::any_of(altered, [&](PartIndex part) { return next->has_part(part); }))
      return true;
    return (touches(present, holding, altered) && break_of(present, *next, ledger.occupancy(), holding)) ||
           (holding.grant->attached && SteadyLoads(*next, ledger.tables()).overload_of(*holding.grant));
  };
  spoilt = spoilt || plant_version != ledger.tables().plant_version || std::ranges::any_of(chain.grants, breaks) ||
           (chain.revision > proven_at &&
            (slowdown_of(present, *next, chain) || eviction_of(ledger.tables(), *next, chain, may_interrupt)));
  if (spoilt) return;
  for (const Holding& holding : chain.grants) {
    if (holding.phase == Phase::draining) continue;
    for (const NodeIndex end : ends_changing_agents(ledger.tables(), *next, *holding.spec))
      hosts.insert(next->home(end));
  }
}

}  // namespace hollowmere::admission
