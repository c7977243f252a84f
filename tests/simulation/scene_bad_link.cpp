#include <array>

#include "job_pool/mirror.h"
#include "model/probes.h"
#include "simulation/scenes.h"

namespace hollowmere::simulation {
namespace {

struct Grade {
  const char* name;
  Agents::Impairment least;
  Agents::Impairment most;
  Micros noticed_within;  // loss takes many keep-alives to tell from bad luck
};

constexpr Grade kBearable{"links that were a little worse than perfect", {0, 0}, {0.005, 20 * kMillisecond}, kSecond};
constexpr Grade kLossy{"lossy links", {0.1, 0}, {0.3, 0}, 4 * kSecond};
constexpr Grade kSlow{"slow links", {0, 100 * kMillisecond}, {0, 200 * kMillisecond}, kSecond};
constexpr Grade kUseless{"links that were too slow for any frame", {0, 300 * kMillisecond}, {0, kSecond}, kSecond};

Agents::Impairment draw(World& world, const Grade& grade) {
  const double share = world.below(1001) / 1000.0;
  return {grade.least.loss + share * (grade.most.loss - grade.least.loss),
          world.between(grade.least.delay_us, grade.most.delay_us)};
}

// Beside its present grants, since it may lose no cycle for the move.
bool could_leave(const Scene& scene, const Chain& chain, const std::vector<PartIndex>& parts) {
  planner::Planner planner = job_pool::planner_for(scene.record.tables());
  for (const PartIndex part : parts) planner.set_open(part, false);
  return !std::holds_alternative<Refusal>(planner.plan(*chain.spec, {.explain = false}));
}

void require_dealt_with(const Scene& scene, const Grade& grade, const Chain& chain,
                        const std::vector<PartIndex>& parts) {
  World& world = scene.world;
  if (chain.state == State::revoked) {
    world.require(&grade == &kUseless, "{} is revoked, though its link still carries frames", chain.id());
    return world.count("chains revoked for a link that carries nothing on time");
  }
  if (!scene.is_on(chain, parts)) return world.count("chains that left a bad link");
  if (scene.runs_beside(chain, parts)) return world.count("chains with a second grant beside a bad link");
  world.require(&grade != &kUseless, "{} stays on a link that carries nothing on time", chain.id());
  // A run of losses is a short silence, and then that is what the status goes by.
  if (std::ranges::any_of(parts,
                          [&](PartIndex part) { return is_silent(scene.record.tables().health[part].condition); }))
    return;
  world.require(chain.degraded.has_value(), "{} does not say that its link is bad", chain.id());
  world.require(!could_leave(scene, chain, parts), "{} stays on a bad link, though it has another place", chain.id());
  world.count("chains that could not leave a bad link");
}

}  // namespace

void play_bad_link(const Scene& scene) {
  World& world = scene.world;
  scene.clients.admit_steady_chains(world.percent(30) ? kChainsToFill : 8);
  world.run_for(world.between(kSecond, 2 * kSecond));

  const Grade& grade = *world.any_of(std::array{&kBearable, &kLossy, &kLossy, &kSlow, &kUseless});
  const Agents::Impairment impairment = draw(world, grade);
  const LinkIndex link = world.below(scene.plant().links().size());
  const std::vector<PartIndex> parts = scene.breakdowns.impair(link, impairment, world.percent(50))->parts;
  world.count(grade.name);
  std::vector<ChainPtr> hit = scene.steady_chains();
  std::erase_if(hit, [&](const ChainPtr& chain) { return !scene.is_on(*chain, parts); });
  // Only pings cross some links, and a host sends a fifth as many of those.
  world.run_for(grade.noticed_within * (&grade == &kLossy && !has_witness(scene.plant(), parts.front()) ? 2 : 1));

  if (&grade == &kBearable) {
    world.run_for(3 * kSecond);
    for (const ChainPtr& chain : hit)
      world.require(scene.status(chain->id()) == chain, "{} was troubled for a link that it can bear", chain->id());
    return;
  }
  scene.record.on_revision.emplace_back([&](const ledger::StatusChange& change) {
    for (const Holding& holding : new_holdings(change))
      world.require(!scene.breakdowns.crosses(holding, parts), "{} is granted on a bad link", change.after->id());
  });
  world.run_for(kSecond);
  for (const ChainPtr& chain : hit) require_dealt_with(scene, grade, *scene.status(chain->id()), parts);

  std::erase_if(hit, [&](const ChainPtr& chain) { return scene.is_on(*scene.status(chain->id()), parts); });
  world.run_for(kSecond);  // until the last frames on the link are counted
  auto before = scene.deliveries();
  scene.clients.rage(world.spread(60 * kMillisecond, 240 * kMillisecond));
  world.run_for(2 * kSecond);
  auto after = scene.deliveries();
  for (const ChainPtr& chain : hit) {
    const Delivery& was = before[chain->id()];
    const Delivery& row = after[chain->id()];
    world.require(row.cycles() - row.on_time == was.cycles() - was.on_time,
                  "{} lost cycles after it had left a bad link", chain->id());
    world.require(&grade == &kUseless || row.no_grant == 0, "{} lost cycles for the move off a bad link", chain->id());
  }
  scene.record.on_revision.pop_back();
}

}  // namespace hollowmere::simulation
