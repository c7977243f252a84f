#include "ledger/grants/lost_grants.h"

#include <algorithm>

#include "ledger/draft.h"
#include "model/hosted.h"
#include "model/trees.h"

namespace hollowmere::ledger {
namespace {

// An agent that is silent to its neighbours stops marking by itself.
bool may_have_lost_grants(const Tables& tables, NodeIndex passive_switch) {
  const Plant& plant = *tables.plant;
  const auto leads_there = [&](const Plant::Port& port) {
    for (std::size_t tree = 0; plant.is_passive(port.to) && tree < plant.trees().count(); ++tree) {
      if (plant.trees().joins(static_cast<TreeIndex>(tree), port.to, passive_switch)) return true;
    }
    return false;
  };
  return std::ranges::any_of(tables.inherited, [&](NodeIndex node) {
    return has_own_agent(plant, node) && tables.health[node_part(node)].condition < Condition::doubted &&
           std::ranges::any_of(plant.ports(node), leads_there);
  });
}

}  // namespace

bool may_meet_lost_grants(const Tables& tables, const Grant& grant) {
  return grant.attached && !tables.programs->assumed && std::ranges::any_of(grant.hops, [&](const Hop& hop) {
           const NodeIndex next = tables.plant->to(hop.resource);
           return tables.plant->is_passive(next) && may_have_lost_grants(tables, next);
         });
}

bool may_lost_grants_be_anywhere(const Tables& tables) {
  const Plant& plant = *tables.plant;
  if (tables.inherited.empty()) return false;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    if (plant.is_passive(node) && !may_have_lost_grants(tables, node)) return false;
  }
  return true;
}

ChainPtr awaiting_lost_grants(Tables& tables, const ChainPtr& chain) {
  const auto must_wait = [&](const Holding& holding) { return may_meet_lost_grants(tables, *holding.grant); };
  if (std::ranges::none_of(chain->grants, must_wait)) return chain;
  Draft draft(*chain);
  for (Version* version : draft.all_versions()) {
    for (Holding& holding : version->grants) holding.awaits_room |= must_wait(holding);
  }
  if (std::ranges::none_of(chain->grants, &Holding::awaits_room)) tables.awaiting_room.push_back(chain->id());
  return std::make_shared<const Chain>(status_of(tables, std::move(draft)));
}

}  // namespace hollowmere::ledger
