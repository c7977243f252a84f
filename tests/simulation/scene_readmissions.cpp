#include <array>

#include "job_pool/mirror.h"
#include "simulation/scenes.h"

namespace hollowmere::simulation {
namespace {

std::vector<ChainPtr> revoked_chains(const Scene& scene) {
  std::vector<ChainPtr> chains = scene.record.tables().sorted_chains();
  std::erase_if(chains, [](const ChainPtr& chain) { return chain->state != State::revoked; });
  return chains;
}

// Of several stages, the search may miss a place that it finds beside other chains.
bool surely_fits(planner::Planner& planner, const Spec& spec) {
  return spec.stages.size() < 2 && !std::holds_alternative<Refusal>(planner.plan(spec, {.explain = false}));
}

void require_by_priority(const Scene& scene, const std::vector<ChainPtr>& revoked) {
  scene.world.run_for(kReadmittedWithin);
  for (const ChainPtr& was : revoked) {
    if (scene.status(was->id())->state != State::revoked || !was->spec->readmit) continue;
    planner::Planner planner = job_pool::planner_for(scene.record.tables());
    scene.world.require(!surely_fits(planner, *was->spec), "{} is not admitted again, though there is room", was->id());
    bool was_passed = false;
    for (const ChainPtr& other : revoked) {
      if (other->spec->priority >= was->spec->priority) continue;
      for (const Holding& holding : scene.status(other->id())->grants) planner.release(*holding.grant);
      was_passed |= !scene.status(other->id())->over();
    }
    scene.world.require(!surely_fits(planner, *was->spec), "a lower priority was admitted again instead of {}",
                        was->id());
    if (was_passed) scene.world.count("revoked chains that had no use for a lower priority's room");
  }
}

}  // namespace

void play_readmissions(const Scene& scene) {
  using Kind = Breakdowns::Kind;
  World& world = scene.world;
  scene.clients.admit_steady_chains(kChainsToFill, [&](Spec& spec) {
    spec.readmit = world.percent(80);
    // What the others lack would be sought at the same time, and take some of the room.
    spec.standby = false;
    spec.protection = Protection::none;
    spec.survival_us.reset();
  });
  world.run_for(kSecond);
  const Kind kind = world.any_of(std::array{Kind::kill, Kind::pause, Kind::silence_node, Kind::silence_link});
  const LinkIndex link = world.below(scene.plant().links().size());
  const NodeIndex edge = edge_of(world.below(cells_of(scene.plant())));
  scene.breakdowns.inflict(kind, kind == Kind::silence_link ? scene.plant().links()[link].a : edge, link);
  world.run_for(3 * kSecond);

  if (const std::vector<ChainPtr> running = scene.steady_chains(); !running.empty()) {
    const std::vector<ChainPtr> waiting = revoked_chains(scene);
    scene.clients.ask({ledger::Decide{{ledger::Retire{world.any_by_name(running, &Chain::id)->id()}}}});
    require_by_priority(scene, waiting);
  }
  if (world.percent(30)) scene.crash_all_controllers(200 * kMillisecond);
}

}  // namespace hollowmere::simulation
