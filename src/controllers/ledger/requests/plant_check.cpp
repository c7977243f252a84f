#include "ledger/requests/plant_check.h"

#include <absl/container/btree_map.h>
#include <fmt/core.h>
#include <algorithm>

#include "analysis/service.h"
#include "ledger/grants/book_chains.h"
#include "ledger/grants/state_rules.h"
#include "model/chain_diff.h"
#include "model/claims.h"
#include "model/graph.h"
#include "model/hosted.h"
#include "model/occupancy.h"
#include "model/plant_change.h"
#include "model/protection.h"
#include "model/routed_way.h"
#include "model/ways.h"

namespace hollowmere::ledger {
namespace {

using HarmById = absl::btree_map<std::string, std::string>;

std::string after_abort(ChangeId change, const std::string& harm) {
  return change == 0 ? harm : fmt::format("if change {} is aborted, {}", change, harm);
}

// A sender picks its way by an address, which it could not change at the same instant as the switches and the cards do.
Harm readdressing_of(const Plant& present, const Plant& next, const Grant& grant) {
  for (const Segment& segment : segments_of(grant.hops)) {
    if (way_of(present, segment) != way_of(next, segment))
      return fmt::format("its segment from {} would be on another tree", next.nodes()[segment.sender(next)].id);
    for (const ResourceIndex cable : {segment.hops.front().resource, opposite(segment.hops.back().resource)}) {
      const Link& before = present.links()[index_of_resource(cable)];
      const Link& after = next.links()[index_of_resource(cable)];
      // A hosted device's address is only pinged, so it may be added or left out.
      const bool matters = !next.is_hosted(next.from(cable)) || (before.address && after.address);
      if (matters && before.address != after.address)
        return fmt::format("{} would get another address on link {}", next.nodes()[next.from(cable)].id, after.id);
    }
  }
  return std::nullopt;
}

// A device's program attaches to the agent in which the device lives, and cannot follow it to another. A simulated
// device can, but stops until that agent has heard of it, which is an interruption.
Harm eviction_of(const Tables& tables, const Plant& next, const Spec& spec, bool may_interrupt) {
  const Plant& present = *tables.plant;
  for (const NodeIndex end : ends_changing_agents(tables, next, spec)) {
    const std::string& device = present.nodes()[end].id;
    const std::string& to = next.nodes()[next.home(end)].id;
    if (spec.attached) {
      return fmt::format("{} would leave the agent of {}, which has its program, for that of {}; retire the chain",
                         device, present.nodes()[present.home(end)].id, to);
    }
    if (!is_heard(tables, next.home(end)))
      return fmt::format("{} would go to the agent of {}, which is not heard; wait until it is", device, to);
    if (!may_interrupt)
      return fmt::format("{} would go to the agent of {}, which can cost cycles; allow that with interrupt", device,
                         to);
  }
  return std::nullopt;
}

Harm removed_end_of(const Plant& present, const Plant& next, const Spec& spec) {
  for (const NodeIndex end : ends_of(spec)) {
    if (present.has_part(node_part(end)) && !next.has_part(node_part(end)))
      return fmt::format("it uses {}", next.nodes()[end].id);
  }
  return std::nullopt;
}

Harm harm_to_grants(const Plant& present, const Plant& next, const SpecClaim& claim) {
  for (const Grant* grant : claim.grants) {
    // An abort drops the fallbacks that an edit has added.
    if (claim.change != 0 && grant->is_fallback() && claim.spec->protection == Protection::none) continue;
    if (Harm harm = harm_to_grant(present, next, *claim.spec, *grant)) return harm;
  }
  return claim.kind == SpecClaim::draining ? std::nullopt : slowdown_of(present, next, *claim.spec, claim.grants);
}

Occupancy booked_in(const PlantPtr& plant, std::span<const ChainPtr> chains) {
  Occupancy booked(plant);
  book_chains(chains, *plant, booked);
  return booked;
}

// The new grants of the change, among chains that are sorted by id.
std::vector<GrantPtr> freed_by_abort(const Change* change, std::span<const ChainPtr> chains) {
  std::vector<GrantPtr> freed;
  for (const std::string& id : change != nullptr ? change->chains : std::span<const std::string>()) {
    const auto found = std::ranges::lower_bound(chains, id, {}, &Chain::id);
    if (found == chains.end() || (*found)->id() != id) continue;
    for (const Holding& holding : (*found)->grants) {
      if (holding.is_candidate && !(*found)->is_upcoming(holding)) freed.push_back(holding.grant);
    }
  }
  return freed;
}

// Plays the abort of each change that has taken some chain's room, while the others keep what they have and need.
// `booked` has the chains' grants, and is of no use afterwards.
HarmById old_rooms_that_do_not_fit(const Tables& tables, std::span<const ChainPtr> chains, Occupancy booked) {
  absl::btree_map<ChangeId, std::vector<const Chain*>> by_change;
  for (const ChainPtr& chain : chains) {
    if (chain->old_room) by_change[(*chain->old_room)->change].push_back(chain.get());
    for (const GrantPtr& rest : rest_of_old_room(chain.get())) booked.book(rest);
  }
  HarmById harms;
  for (const auto& [change, returning] : by_change) {
    std::vector<GrantPtr> freed = freed_by_abort(tables.find_change(change).get(), chains);
    std::vector<std::pair<const Chain*, GrantPtr>> old;
    for (const Chain* chain : returning) {
      std::ranges::copy(rest_of_old_room(chain), std::back_inserter(freed));
      for (const GrantPtr& grant : (*chain->old_room)->grants) old.emplace_back(chain, grant);
    }
    for (const GrantPtr& grant : freed) booked.release(*grant);
    for (const auto& [chain, grant] : old) {
      booked.book(grant);
      if (const Harm harm = booked.overbooking_of(*grant)) harms.emplace(chain->id(), after_abort(change, *harm));
    }
    for (const auto& [chain, grant] : old) booked.release(*grant);
    for (const GrantPtr& grant : freed) booked.book(grant);
  }
  return harms;
}

}  // namespace

Harm harm_to_grant(const Plant& present, const Plant& next, const Spec& spec, const Grant& grant) {
  PartIndex gone = 0;
  if (any_part(present, grant, [&](PartIndex part) { return !next.has_part(gone = part); })) {
    const bool is_renewed = is_link_part(gone) && next.find_link(next.part_id(gone));
    return fmt::format("it uses {}{}", next.part_id(gone),
                       is_renewed ? ", which would get another end, or no longer be its device's first link" : "");
  }
  if (Harm harm = removed_end_of(present, next, spec)) return harm;
  // A fault that it has already, as for the spec before an edit, is not the new plant's doing.
  if (Harm fault = analysis::grant_fault(next, spec, grant);
      fault && fault != analysis::grant_fault(present, spec, grant))
    return fault;
  if (const auto stretch = unrouted_stretch(next, spec, grant); stretch && !unrouted_stretch(present, spec, grant)) {
    return fmt::format(
        "{} would reach {} over other links than those booked, so the chain must be retired or use another host "
        "meanwhile",
        next.nodes()[stretch->host].id, next.nodes()[stretch->device].id);
  }
  return readdressing_of(present, next, grant);
}

Harm slowdown_of(const Plant& present, const Plant& next, const Spec& spec, std::span<const Grant* const> grants) {
  if (!spec.survival_us || spec.protection == Protection::none || grants.empty()) return std::nullopt;
  Exposure then = exposure_of(next, spec, grants);
  // A zone that the change puts on its path is no slower to notice. The chain gets a way around it afterwards.
  std::erase_if(then.missing,
                [&](PartIndex part) { return is_zone_part(part) && std::ranges::count(then.exposed, part) > 0; });
  if (std::ranges::includes(exposure_of(present, spec, grants).missing, then.missing)) return std::nullopt;
  return fmt::format("a failure would leave a gap of {} us, and its survival_us is {}", then.gap_us, *spec.survival_us);
}

std::vector<NodeIndex> ends_changing_agents(const Tables& tables, const Plant& next, const Spec& spec) {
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

std::vector<NodeIndex> hosts_to_tell(const Tables& tables, const Plant& next, const Spec& spec) {
  std::vector<NodeIndex> hosts;
  if (!spec.attached) return hosts;
  for (const NodeIndex end : ends_of(spec)) {
    const auto& present = tables.plant->nodes()[end].hosts;
    const auto& later = next.nodes()[end].hosts;
    if (std::ranges::is_permutation(present, later)) continue;
    const bool gains_one =
        std::ranges::any_of(later, [&](NodeIndex host) { return std::ranges::count(present, host) == 0; });
    std::ranges::copy_if(present, std::back_inserter(hosts), [&](NodeIndex host) {
      return (gains_one || std::ranges::count(later, host) > 0) &&
             tables.health[node_part(host)].condition != Condition::failed;
    });
  }
  return hosts;
}

bool is_heard(const Tables& tables, NodeIndex node) {
  return has_own_agent(*tables.plant, node) && is_well(tables.health[node_part(node)].condition);
}

Harm unavoidable_harm_to(const Tables& tables, const Plant& next, const Chain& chain, bool may_interrupt) {
  for (const SpecClaim& claim : claims_of(chain)) {
    for (const NodeIndex host : hosts_to_tell(tables, next, *claim.spec)) {
      const Condition condition = tables.health[node_part(host)].condition;
      if (!is_out_of_touch(condition) && !is_silent(condition)) continue;
      return fmt::format(
          "its device would get other hosts while {} is not heard, which could then serve it beside a new one, or fall "
          "silent for lack of a former one; wait until that is heard, or switch it off",
          tables.plant->nodes()[host].id);
    }
    if (claim.kind == SpecClaim::draining) continue;
    Harm harm = removed_end_of(*tables.plant, next, *claim.spec);
    if (!harm) harm = eviction_of(tables, next, *claim.spec, may_interrupt);
    if (!harm && claim.change != 0) harm = harm_to_grants(*tables.plant, next, claim);
    if (!harm && claim.change != 0) harm = harm_to_state(*tables.plant, next, Chain{{.spec = claim.spec}});
    if (harm) return after_abort(claim.change, *harm);
  }
  return harm_to_state(*tables.plant, next, chain);
}

Harm harm_to_chain(const Tables& tables, const Plant& next, const Chain& chain, bool may_interrupt) {
  for (const SpecClaim& claim : claims_of(chain)) {
    if (Harm harm = claim.change == 0 ? harm_to_grants(*tables.plant, next, claim) : std::nullopt) return harm;
  }
  return unavoidable_harm_to(tables, next, chain, may_interrupt);
}

std::vector<BrokenChain> chains_broken_by(const PlantPtr& next, const Tables& tables, bool may_interrupt,
                                          std::optional<Revision> proven_at) {
  HarmById harms;
  std::vector<ChainPtr> chains = tables.sorted_chains();
  // A grant whose path is not legal cannot be booked.
  std::erase_if(chains, [&](const ChainPtr& chain) {
    const Harm harm = chain->revision > proven_at ? harm_to_chain(tables, *next, *chain, may_interrupt) : std::nullopt;
    if (harm) harms.emplace(chain->id(), *harm);
    return harm.has_value();
  });
  Occupancy booked = booked_in(next, chains);
  for (const ChainPtr& chain : chains) {
    for (const Holding& holding : chain->grants) {
      if (const Harm harm = booked.overbooking_of(*holding.grant)) harms.emplace(chain->id(), *harm);
    }
  }
  if (const HarmById stranded = old_rooms_that_do_not_fit(tables, chains, std::move(booked)); !stranded.empty()) {
    // Others may have come to rely on an old fallback's share of the reserve, whatever the plant.
    HarmById already = old_rooms_that_do_not_fit(tables, chains, booked_in(tables.plant, chains));
    for (const auto& [id, harm] : stranded) {
      if (already[id] != harm) harms.emplace(id, harm);
    }
  }
  std::vector<BrokenChain> broken;
  for (const auto& [id, harm] : harms) broken.push_back({id, harm});
  return broken;
}

bool breaks_a_chain(const PlantChange& change, const Tables& tables, Occupancy& booked, bool may_interrupt,
                    Revision proven_at) {
  bool breaks = false;
  bool has_old_room = false;
  tables.chains.for_each([&](const ChainPtr& chain) {
    breaks |= chain && chain->revision > proven_at && harm_to_chain(tables, *change.next, *chain, may_interrupt);
    has_old_room |= chain && chain->old_room;
  });
  if (breaks || change.only_adds) return breaks;
  if (!has_old_room) {
    const Rebooking rebooking(*tables.plant, *change.next);
    const auto fits = [&](const GrantPtr& grant) {
      return !rebooking.concerns(*grant) || !booked.overbooking_of(*grant);
    };
    booked.set_plant(change.next);
    if (std::ranges::all_of(booked.all_booked(), fits)) return false;
    booked.set_plant(tables.plant);
  }
  // Around a loop, these levels may be higher than those of a ledger that is loaded anew.
  return !chains_broken_by(change.next, tables, may_interrupt, proven_at).empty();
}

}  // namespace hollowmere::ledger
