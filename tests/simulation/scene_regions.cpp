#include <array>
#include <set>

#include "model/hosted.h"
#include "model/probes.h"
#include "model/timers.h"
#include "simulation/scenes.h"

namespace hollowmere::simulation {
namespace {

using Kind = Breakdowns::Kind;

constexpr Micros kPromise = 2 * kSecond;

// Adds the nodes of these cells, which follow each other around the plant, to `silent`.
void silence(const Scene& scene, Kind kind, NodeIndex first, NodeIndex count, std::vector<PartIndex>& silent) {
  for (NodeIndex number = first; number < first + count; ++number) {
    const NodeIndex cell = number % cells_of(scene.plant());
    for (NodeIndex node = switch_of(cell); node < switch_of(cell) + kNodesInCell; ++node) {
      // Only a device that lives in its switch's agent falls silent with that.
      if (why_it_runs_no_agent(scene.plant(), node) || has_own_agent(scene.plant(), node))
        scene.breakdowns.inflict(kind, node);
      silent.push_back(node_part(node));
    }
  }
}

// The nodes that an agent outside `silent` watches across passive switches: by a probe, or along any chain's segment.
std::set<NodeIndex> watched_nodes(const Scene& scene, const std::vector<PartIndex>& silent) {
  const Plant& plant = scene.plant();
  std::vector<Way> ways(probes_of(plant).all().begin(), probes_of(plant).all().end());
  for (const ChainPtr& chain : scene.record.tables().sorted_chains()) {
    for (const Holding& holding : chain->grants) {
      for (const Segment& segment : segments_of(holding.grant->hops)) {
        if (const std::optional<Way> way = way_of(plant, segment)) ways.push_back(*way);
      }
    }
  }
  std::set<NodeIndex> watched;
  for (const Way& way : ways) {
    const std::array ends{plant.from(way.first), plant.to(way.last)};
    if (std::ranges::all_of(ends, [&](NodeIndex end) { return std::ranges::count(silent, node_part(end)) > 0; }))
      continue;
    watched.insert(ends[0]);
    for (const ResourceIndex link : links_of(plant, way)) watched.insert(plant.to(link));
  }
  return watched;
}

bool has_witness(const Plant& plant, const Chain& chain, const std::vector<PartIndex>& silent,
                 const std::set<NodeIndex>& watched) {
  const auto is_heard = [&](NodeIndex node) { return std::ranges::count(silent, node_part(node)) == 0; };
  const auto is_heard_by_cable = [&](const Plant::Port& port) {
    return !plant.is_paced(port.out) && is_heard(port.to);
  };
  return std::ranges::any_of(chain.grants, [&](const Holding& holding) {
    return any_part(plant, *holding.grant, [&](PartIndex part) {
      if (is_link_part(part)) return false;
      if (plant.is_hosted(index_of_part(part)))
        return std::ranges::any_of(plant.nodes()[index_of_part(part)].hosts, is_heard);
      // A device falls silent with its agent, so the neighbours of that one see it too.
      const NodeIndex node = plant.home(index_of_part(part));
      return is_heard(node) || watched.contains(node) || std::ranges::any_of(plant.ports(node), is_heard_by_cable);
    });
  });
}

void play_one_by_one(const Scene& scene, Kind kind) {
  World& world = scene.world;
  const NodeIndex cells = cells_of(scene.plant());
  const NodeIndex first = world.below(cells);
  std::vector<PartIndex> silent;
  for (NodeIndex done = 0; done < cells - 1;) {
    const NodeIndex count = std::min(1 + world.below(2), cells - 1 - done);
    silence(scene, kind, first + std::exchange(done, done + count), count, silent);
    world.after(kPromise, [&scene, &world, silent] {
      for (const ChainPtr& chain : scene.record.tables().sorted_chains())
        world.require(!scene.is_on(*chain, silent) || scene.runs_beside(*chain, silent),
                      "{} is in a dead region after two seconds", chain->id());
      world.count("regions judged one by one");
    });
    // Any sooner, and they fall silent at once.
    world.run_for(micros(timers::kLease + 2 * timers::kHeartbeatEvery) + world.between(0, kSecond));
  }
  world.run_for(kPromise);
}

void play_at_once(const Scene& scene, Kind kind) {
  World& world = scene.world;
  const NodeIndex cells = cells_of(scene.plant());
  const std::vector<ChainPtr> before = scene.steady_chains();
  std::vector<PartIndex> silent;
  const NodeIndex first = world.below(cells);
  silence(scene, kind, first, static_cast<NodeIndex>(world.between(cells / 2 + 1, cells)), silent);
  const std::set<NodeIndex> watched = watched_nodes(scene, silent);
  world.run_for(kPromise);
  for (const ChainPtr& was : before) {
    const ChainPtr chain = scene.status(was->id());
    if (!has_witness(scene.plant(), *was, silent, watched)) {
      // One that was moving keeps either the old grant or the new.
      const auto kept = std::ranges::find_first_of(chain->grants, was->grants, {}, &Holding::id, &Holding::id);
      world.require(chain->state == State::running && kept != chain->grants.end(),
                    "{} has lost its grant, though the controllers may be the island", chain->id());
      world.require(chain->unheard, "{} does not say that it is unheard after two seconds", chain->id());
      world.count("chains that were kept and said unheard");
    } else if (kind == Kind::cut_management) {
      world.require(chain->state == State::running, "{} was stopped for want of a controller", chain->id());
    } else {
      world.require(!scene.is_on(*chain, silent) || scene.runs_beside(*chain, silent) || chain->unheard,
                    "{} is in a dead region after two seconds, and does not say that it is unheard", chain->id());
    }
  }
}

}  // namespace

void play_regions(const Scene& scene) {
  World& world = scene.world;
  // Most chains stay in their cell, as in a real plant.
  scene.clients.admit_steady_chains(16, [&](Spec& spec) {
    if (world.percent(70)) spec.sink = plc_of(spec.source / kNodesInCell);
  });
  if (world.percent(30)) scene.clients.rage(world.spread(60 * kMillisecond, 240 * kMillisecond));
  world.run_for(world.between(kSecond, 3 * kSecond));
  world.percent(50) ? play_one_by_one(scene, world.percent(50) ? Kind::kill : Kind::pause)
                    : play_at_once(scene, world.any_of(std::array{Kind::kill, Kind::pause, Kind::cut_management}));
}

}  // namespace hollowmere::simulation
