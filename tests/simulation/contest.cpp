#include "simulation/contest.h"

#include "simulation/small_plant.h"

namespace hollowmere::simulation {
namespace {

constexpr NodeIndex kDoomed = edge_of(0);
constexpr NodeIndex kRefuge = edge_of(1);
constexpr Micros kJudgedAfter = 2 * kSecond;
constexpr Micros kCommit = 5 * kMillisecond;

}  // namespace

Layout Contest::plant(World& world) {
  Layout layout = small_plant(world, 100);
  // A device with one link cannot avoid its switch, however doubtful that is.
  std::erase_if(layout.links, [&](const Link& link) {
    return layout.nodes[link.b].kind == NodeKind::device && link.a != switch_of(link.b / 4) && world.percent(60);
  });
  layout.nodes[kRefuge].lanes = 1 + static_cast<std::int32_t>(world.below(2));
  layout.nodes[kDoomed].lanes = layout.nodes[kRefuge].lanes + 1 + static_cast<std::int32_t>(world.below(3));
  return layout;
}

// It fills a lane of the doomed node.
SpecPtr Contest::admit(std::uint8_t priority, std::uint32_t side) {
  Spec spec = *modest_spec(fmt::format("priority{}", priority), clients_.next_serial());
  spec.priority = priority;
  spec.source = camera_of(world_.below(kCells));
  spec.sink = plc_of(world_.below(kCells));
  spec.stages = {{.wcet_us = spec.period_us * 9 / 10, .out_bytes = 100, .on = {kDoomed, kRefuge}}};
  auto shared = std::make_shared<const Spec>(std::move(spec));
  const std::vector closed{node_part(kRefuge), link_part(record_.tables().plant->ports(kDoomed)[side].link)};
  clients_.ask({ledger::SetMode{closed, Mode::cordoned}});
  world_.require(!clients_.ask({ledger::Decide{{ledger::Put{shared}}}}, true).refusal, "a free lane takes no chain");
  clients_.ask({ledger::SetMode{closed, Mode::open}});
  return shared;
}

std::ptrdiff_t Contest::in_refuge(const std::vector<SpecPtr>& chains) const {
  const auto is_there = [&](const Holding& holding) {
    return uses(*record_.tables().plant, *holding.grant, node_part(kRefuge));
  };
  return std::ranges::count_if(chains, [&](const SpecPtr& spec) {
    return std::ranges::any_of(record_.status_at(spec->id, record_.revision())->grants, is_there);
  });
}

void Contest::run() {
  const PlantPtr plant = record_.tables().plant;
  const int room = plant->nodes()[kRefuge].lanes;
  const int chains = std::max(room + 1, plant->nodes()[kDoomed].lanes - static_cast<int>(world_.below(2)));
  std::uint32_t side = 0;
  for (std::uint8_t priority = 0; priority < chains; ++priority) {
    // The last to deserve the room and the first not to are always on different links.
    side = priority == chains - room ? 1 - side : world_.below(2);
    (priority < chains - room ? lower_ : higher_).push_back(admit(priority, side));
  }
  drill_.run([this] {
    breakdowns_.strike_for_good(kDoomed);
    if (in_refuge(lower_) > 0) return world_.count("contests settled by an earlier false alarm");
    watch(world_.now() + kJudgedAfter);
  });
}

void Contest::watch(Micros until) {
  const auto is_open = [&](NodeIndex node) { return record_.tables().health[node_part(node)].takes_grants(); };
  for (const SpecPtr& spec : higher_) {
    if (!is_open(spec->source) || !is_open(spec->sink)) stranded_at_ = world_.now();
  }
  if (in_refuge(lower_) > 0) {
    world_.require(world_.now() - stranded_at_ <= kCommit, "a lower priority has the last room");
    return world_.count("contests in which a higher priority's camera or PLC was closed");
  }
  if (world_.now() < until) return world_.after(kMillisecond, [this, until] { watch(until); });
  world_.count("contests won by the higher priorities", in_refuge(higher_) == std::ssize(higher_) ? 1 : 0);
}

}  // namespace hollowmere::simulation
