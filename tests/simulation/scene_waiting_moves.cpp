#include "simulation/scenes.h"

namespace hollowmere::simulation {

void play_waiting_moves(const Scene& scene) {
  World& world = scene.world;
  const auto any_edge = [&] { return edge_of(world.below(cells_of(scene.plant()))); };
  scene.clients.admit_steady_chains(world.percent(30) ? 20 : 6);
  world.run_for(kSecond);
  for (const ChainPtr& chain : scene.steady_chains()) {
    Spec next = scene.clients.random_spec(chain->id());
    if (next.stages.empty() || world.percent(30)) continue;
    next.stages[0].startup_us = static_cast<std::int32_t>(world.between(kSecond, 4 * kSecond));
    if (world.percent(50)) next.stages[0].on = {any_edge()};
    scene.clients.send({ledger::Decide{{ledger::Put{std::make_shared<const Spec>(std::move(next))}}}});
  }
  world.run_for(world.spread(10 * kMillisecond, kSecond));
  scene.breakdowns.strike_for_good(any_edge());
  world.run_for(2'100 * kMillisecond);
}

}  // namespace hollowmere::simulation
