#include "simulation/contest.h"

#include "simulation/small_plant.h"

namespace hollowmere::simulation {
namespace {

constexpr NodeIndex kDoomed = edge_of(0);
constexpr NodeIndex kRefuge = edge_of(1);
constexpr Micros kJudgedAfter = 2 * kSecond;
constexpr Micros kLongestCommit = 300 * kMillisecond;  // with an election

}  // namespace

Layout Contest::plant(World& world) {
  Layout layout = small_plant(world, 100);
  // A device with one link cannot avoid its switch, however doubtful that is.
  std::erase_if(layout.links, [&](const Link& link) {
    return layout.nodes[link.b].kind == NodeKind::device && link.a != switch_of(link.b / 4) && world.percent(60);
  });
  layout.nodes[kDoomed].lanes = world.percent(50) ? 2 : 3;
  layout.nodes[kRefuge].lanes = 1;
  return layout;
}

void Contest::admit(const std::string& id, std::uint8_t priority, LinkIndex not_by) {
  Spec spec = *modest_spec(id, clients_.next_serial());
  spec.priority = priority;
  spec.source = camera_of(world_.below(kCells));
  spec.sink = plc_of(world_.below(kCells));
  spec.stages = {{.wcet_us = spec.period_us * 7 / 10, .out_bytes = 100, .on = {kDoomed, kRefuge}}};
  const std::vector closed{node_part(kRefuge), link_part(not_by)};
  clients_.ask({ledger::SetMode{closed, Mode::cordoned}});
  const auto reply = clients_.ask({ledger::Decide{{ledger::Put{std::make_shared<const Spec>(spec)}}}}, true);
  world_.require(!reply.refusal, "an empty plant does not run a chain");
  clients_.ask({ledger::SetMode{closed, Mode::open}});
}

bool Contest::has_the_room(const std::string& id) const {
  return std::ranges::any_of(record_.status_at(id, record_.revision())->grants, [&](const Holding& holding) {
    return any_part(*record_.tables().plant, *holding.grant, [](PartIndex part) { return part == node_part(kRefuge); });
  });
}

void Contest::run() {
  const PlantPtr plant = record_.tables().plant;
  const std::uint32_t side = world_.below(2);
  admit("low", 1, plant->ports(kDoomed)[side].link);
  admit("high", 8, plant->ports(kDoomed)[world_.percent(75) ? 1 - side : side].link);
  drill_.run([this] {
    breakdowns_.strike_for_good(kDoomed);
    if (has_the_room("low")) return world_.count("contests settled by an earlier false alarm");
    watch(world_.now() + kJudgedAfter);
  });
}

void Contest::watch(Micros until) {
  const Spec& high = *record_.status_at("high", record_.revision())->spec;
  for (const NodeIndex device : {high.source, high.sink}) {
    if (!record_.tables().health[node_part(device)].takes_grants()) stranded_at_ = world_.now();
  }
  if (has_the_room("low")) {
    world_.require(world_.now() - stranded_at_ < kLongestCommit, "the lower priority has the last room");
    return world_.count("contests in which the higher priority's camera or PLC was closed");
  }
  if (world_.now() >= until) return world_.count("contests won by the higher priority", has_the_room("high") ? 1 : 0);
  world_.after(kMillisecond, [this, until] { watch(until); });
}

}  // namespace hollowmere::simulation
