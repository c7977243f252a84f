#include "simulation/scenes.h"

namespace hollowmere::simulation {
namespace {

constexpr Micros kLongAfter = 3'600 * kSecond;

// All chains call one program, each on a node of its own choice.
void make_rival(const Scene& scene, Spec& spec) {
  const std::string program = model_name(kModels - 1);
  spec.attached = true;
  spec.stages = {{.wcet_us = static_cast<std::int32_t>(run_time_of(program)) + 300, .out_bytes = 100}};
  spec.stages[0].program = program;
  if (scene.world.percent(70)) spec.stages[0].on = {edge_of(scene.world.below(cells_of(scene.plant())))};
}

void set_timed_move(const Scene& scene, const Chain& chain, const Instant& at) {
  Spec spec = *scene.clients.edited_spec(*chain.spec);
  make_rival(scene, spec);
  scene.clients.send({ledger::Decide{
      .steps = {ledger::Put{std::make_shared<const Spec>(std::move(spec))}}, .changeover = true, .at = at}});
}

}  // namespace

void play_attrition(const Scene& scene) {
  using Kind = Breakdowns::Kind;
  World& world = scene.world;
  scene.clients.admit_steady_chains(12, [&](Spec& spec) { make_rival(scene, spec); });
  world.run_for(kSecond);
  const Instant at = scene.clients.instant_in(world.percent(50) ? kLongAfter : world.between(kSecond, 4 * kSecond));
  for (const ChainPtr& chain : scene.steady_chains()) set_timed_move(scene, *chain, at);
  for (const Kind kind : {Kind::process_dies, Kind::process_dies, Kind::program_dies, Kind::program_dies}) {
    world.run_for(world.between(100 * kMillisecond, kSecond));
    const std::vector<ChainPtr> chains = scene.steady_chains();
    if (!chains.empty())
      scene.breakdowns.strike(kind, &world.any_of(world.any_by_name(chains, &Chain::id)->grants), kLongAfter);
  }
  world.run_for(1'500 * kMillisecond);
}

}  // namespace hollowmere::simulation
