#include "simulation/scenes.h"

namespace hollowmere::simulation {

std::vector<ChainPtr> Scene::steady_chains() const {
  std::vector<ChainPtr> chains = record.tables().sorted_chains();
  std::erase_if(chains, [](const ChainPtr& chain) {
    return !chain->id().starts_with("steady") || chain->state != State::running;
  });
  return chains;
}

bool Scene::is_on(const Chain& chain, const std::vector<PartIndex>& parts) const {
  return std::ranges::any_of(chain.grants, [&](const Holding& holding) {
    return holding.phase != Phase::draining && !holding.grant->is_fallback() && breakdowns.crosses(holding, parts);
  });
}

bool Scene::runs_beside(const Chain& chain, const std::vector<PartIndex>& parts) const {
  return std::ranges::any_of(chain.grants, [&](const Holding& holding) {
    const bool loads = holding.phase == Phase::installing && startup_of(*holding.spec) > 0;
    return (holding.phase == Phase::active || loads) && !holding.grant->is_fallback() &&
           !breakdowns.crosses(holding, parts);
  });
}

std::map<std::string, Delivery> Scene::deliveries() const {
  std::map<std::string, Delivery> sums;
  for (const Delivery& row : agents.deliveries()) sums[row.id].add(row);
  return sums;
}

void Scene::crash_all_controllers(Micros down_for) const {
  Group& group = controllers.group;
  for (Member member = 0; member < group.size(); ++member) {
    group.crash(member);
    world.cue_after(down_for + world.spread(1, 300 * kMillisecond), [&group, member] { group.start(member); });
  }
}

}  // namespace hollowmere::simulation
