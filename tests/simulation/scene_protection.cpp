#include <array>

#include "simulation/scenes.h"

namespace hollowmere::simulation {
namespace {

using Kind = Breakdowns::Kind;

// The two seconds, and then until the last misses count.
constexpr Micros kJudgedAfter = 2'500 * kMillisecond;
constexpr Micros kProtectedAgainWithin = 1'100 * kMillisecond;  // with the stages' startup

bool is_protected(const Chain& chain) { return chain.spec->protection != Protection::none; }

// A stall looks like a failure for a while, but loses no frame. The end of the run checks that no cycle was lost.
void play_false_switches(const Scene& scene) {
  World& world = scene.world;
  for (int left = 3; left > 0; --left) {
    scene.breakdowns.stall(scene.agents.hosts()[world.below(scene.agents.hosts().size())],
                           world.between(30 * kMillisecond, 150 * kMillisecond), true);
    world.count("stalls that looked like failures");
    world.run_for(world.between(500 * kMillisecond, kSecond));
  }
}

// Gives the chains that must survive it: those on it whose status says that they would.
std::vector<ChainPtr> fail_one_part(const Scene& scene) {
  World& world = scene.world;
  const Kind kind = world.any_of(std::array{Kind::kill, Kind::pause, Kind::silence_node, Kind::silence_link});
  const LinkIndex link = world.below(scene.plant().links().size());
  const NodeIndex cell = world.below(cells_of(scene.plant()));
  const NodeIndex node = kind == Kind::silence_link ? scene.plant().links()[link].a
                         : world.percent(70)        ? edge_of(cell)
                                                    : switch_of(cell);
  std::vector<ChainPtr> chains = scene.steady_chains();
  const Breakdowns::Breakdown* breakdown = scene.breakdowns.inflict(kind, node, link);
  if (breakdown == nullptr) return {};  // a stalled agent takes no command
  const std::vector<PartIndex>& parts = breakdown->parts;
  std::erase_if(chains, [&](const ChainPtr& chain) {
    return !is_protected(*chain) || !scene.is_on(*chain, parts) ||
           std::ranges::find_first_of(chain->exposed, parts) != chain->exposed.end();
  });
  return chains;
}

void require_survived(const Scene& scene, const std::vector<ChainPtr>& chains, bool gap_is_promised) {
  World& world = scene.world;
  auto deliveries = scene.deliveries();
  for (const ChainPtr& was : chains) {
    world.require(!scene.status(was->id())->over(), "{} is revoked by a failure that it was protected against",
                  was->id());
    world.count("protected chains that survived");
    if (!gap_is_promised) continue;
    const auto gap_us =
        Cycles(*was->spec).start_of(static_cast<std::int64_t>(deliveries[was->id()].longest_gap_cycles));
    world.require(gap_us <= was->gap_us, "{} had a gap of {} us, and its status said {}", was->id(), gap_us,
                  was->gap_us);
    world.count("gaps held against gap_us");
  }
}

// Each was protected on this plant before, so it surely has room when it is alone there.
void require_protected_again(const Scene& scene) {
  World& world = scene.world;
  scene.breakdowns.heal();
  const auto is_well = [&] { return scene.record.tables().closed_parts == 0 && scene.controllers.group.whole(); };
  world.require(world.run_until(15 * kSecond, is_well), "the plant does not recover");
  std::vector<ChainPtr> lacking = scene.steady_chains();
  std::erase_if(lacking, [](const ChainPtr& chain) { return !chain->protection_missing; });
  if (lacking.empty()) return;
  const std::string id = world.any_of(lacking)->id();
  ledger::Decide retire{.changeover = true};
  for (const ChainPtr& chain : scene.record.tables().sorted_chains()) {
    if (chain->id() != id) retire.steps.emplace_back(ledger::Retire{chain->id()});
  }
  if (!retire.steps.empty()) scene.clients.ask({retire});
  world.require(world.run_until(kProtectedAgainWithin, [&] { return !scene.status(id)->protection_missing; }),
                "{} is not protected again, though the plant is empty", id);
  world.count("chains protected again when there was room");
}

}  // namespace

void play_protection(const Scene& scene) {
  World& world = scene.world;
  scene.clients.admit_steady_chains(world.percent(70) ? kChainsToFill : 8, [&](Spec& spec) {
    if (world.percent(70)) spec.protection = world.percent(50) ? Protection::edge : Protection::full;
    if (spec.protection != Protection::none && world.percent(40))
      spec.survival_us = static_cast<std::int32_t>(world.between(20, 60) * kMillisecond);
  });
  world.run_for(world.between(kSecond, 2 * kSecond));

  const std::uint32_t draw = world.below(5);
  if (draw == 0) return play_false_switches(scene);
  std::vector<ChainPtr> chains;
  if (draw == 1) {
    scene.drill.run([&] { chains = fail_one_part(scene); });
  } else {
    if (draw == 2) {
      world.count("failures with no controller");
      scene.crash_all_controllers(kJudgedAfter + 200 * kMillisecond);
      world.run_for(world.between(0, 200 * kMillisecond));
    }
    chains = fail_one_part(scene);
    world.run_for(kJudgedAfter + (draw == 2 ? 2 * kSecond : 0));
  }
  require_survived(scene, chains, !scene.breakdowns.stalled());
  if (draw != 1) require_protected_again(scene);  // a drill may have changed the plant
}

}  // namespace hollowmere::simulation
