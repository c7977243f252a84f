#include <array>

#include "model/graph.h"
#include "model/hosted.h"
#include "model/zones.h"
#include "simulation/scenes.h"

namespace hollowmere::simulation {
namespace {

using Kind = Breakdowns::Kind;

constexpr Micros kPromise = 2 * kSecond;
// Until the first alarm, a drain or a client may still give a chain another place.
constexpr Micros kUnnoticed = 40 * kMillisecond;
constexpr Micros kLongestWithoutControllers = 2 * kSecond;

// Mostly one that some fallback covers.
PartIndex choose_zone(const Scene& scene) {
  std::vector<PartIndex> covered;
  for (const ChainPtr& chain : scene.steady_chains()) {
    for (const Holding& holding : chain->grants)
      std::ranges::copy(zones_among(holding.grant->covers), std::back_inserter(covered));
  }
  const std::span<const PartIndex> all = scene.plant().zone_parts();
  return !covered.empty() && scene.world.percent(90) ? scene.world.any_of(covered) : all[scene.world.below(all.size())];
}

// A device that lives in its switch's agent goes with that.
void darken(const Scene& scene, PartIndex zone) {
  const Kind kind = scene.world.any_of(std::array{Kind::kill, Kind::pause, Kind::silence_node});
  scene.world.trace("zone {} goes dark", scene.plant().part_id(zone));
  for (const NodeIndex node : scene.plant().nodes_in(zone)) {
    if (has_own_agent(scene.plant(), node) || scene.plant().is_passive(node)) scene.breakdowns.inflict(kind, node);
  }
}

bool says_it_survives(const Chain& chain, PartIndex zone) {
  return chain.state == State::running && chain.spec->protection != Protection::none &&
         std::ranges::count(chain.exposed, zone) == 0;
}

// By chain, and then by the name of each sink's row.
std::map<std::string, std::map<std::string, Delivery>> counts_by_sink(const Scene& scene) {
  std::map<std::string, std::map<std::string, Delivery>> counts;
  for (const Delivery& row : scene.agents.deliveries())
    counts[row.id.substr(0, row.id.find(' '))][fmt::format("{} {}", row.id, *row.sink)].add(row);
  return counts;
}

}  // namespace

void play_dark_zone(const Scene& scene) {
  World& world = scene.world;
  bool has_graphs = false;
  scene.clients.admit_steady_chains(world.percent(40) ? kChainsToFill : 12, [&](Spec& spec) {
    // A protected graph takes long to plan.
    if (world.percent(is_line(spec) ? 35 : 10)) spec.protection = Protection::zone;
    spec.bytes /= 3;
    has_graphs |= !is_line(spec);
  });
  if (!has_graphs && world.percent(40)) scene.clients.rage(world.spread(60 * kMillisecond, 240 * kMillisecond));
  world.run_for(world.between(2'500 * kMillisecond, 4 * kSecond));

  const bool has_controllers = world.percent(60);
  if (!has_controllers) scene.crash_all_controllers(world.between(kSecond / 2, kLongestWithoutControllers));
  world.run_for(world.between(0, 100 * kMillisecond));
  const PartIndex zone = choose_zone(scene);
  const std::vector<PartIndex> dark = with_zones_as_nodes(scene.plant(), std::array{zone});
  std::vector<ChainPtr> promised = scene.steady_chains();
  const auto before = counts_by_sink(scene);
  darken(scene, zone);
  world.run_for(kUnnoticed);
  std::erase_if(promised, [&](const ChainPtr& chain) {
    return !says_it_survives(*chain, zone) || !says_it_survives(*scene.status(chain->id()), zone);
  });
  for (ChainPtr& chain : promised) chain = std::ranges::max(chain, scene.status(chain->id()), {}, &Chain::gap_us);

  world.run_for(kPromise + kSecond + (has_controllers ? 0 : kLongestWithoutControllers));
  const auto after = counts_by_sink(scene);
  for (const ChainPtr& chain : promised) {
    world.require(!scene.status(chain->id())->over(),
                  "{} is revoked by the loss of a zone that it was protected against", chain->id());
    const std::int64_t allowed = Cycles(*chain->spec).containing(chain->gap_us + 1);
    for (const auto& [sink, was] : before.at(chain->id())) {
      const Delivery& is = after.at(chain->id()).at(sink);
      const auto lost = static_cast<std::int64_t>((is.cycles() - is.on_time) - (was.cycles() - was.on_time));
      world.require(is.on_time > was.on_time && lost <= allowed, "{} lost {} cycles with its zone, and gap_us is {}",
                    chain->id(), lost, chain->gap_us);
    }
    if (!scene.is_on(*chain, dark)) continue;
    world.count(has_controllers ? "chains that outlived a zone" : "chains that outlived a zone with no controller");
    if (chain->spec->attached) world.count("attached chains that outlived a zone");
  }
}

}  // namespace hollowmere::simulation
