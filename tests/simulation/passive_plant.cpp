#include "simulation/passive_plant.h"

#include <array>

#include "model/ways.h"
#include "simulation/small_plant.h"

namespace hollowmere::simulation {
namespace {

void make_passive(World& dice, Layout& layout) {
  const auto cells = static_cast<std::uint32_t>(layout.nodes.size()) / kNodesInCell;
  const bool are_all = dice.percent(60);
  const std::uint32_t surely = dice.below(cells);
  for (std::uint32_t cell = 0; cell < cells; ++cell) {
    if (!are_all && cell != surely && dice.percent(50)) continue;
    Node& node = layout.nodes[switch_of(cell)];
    node.passive = true;
    node.buffer_bytes = dice.spread(40'000, 1'000'000);
    if (dice.percent(30)) node.port_buffer_bytes = node.buffer_bytes / 3;
  }
}

void give_hosts(World& dice, Layout& layout) {
  const Plant plant(layout);
  const unsigned density = dice.any_of(std::array{0U, 40U, 40U, 100U});
  for (NodeIndex device = 0; device < layout.nodes.size(); ++device) {
    if (layout.nodes[device].kind != NodeKind::device || !dice.percent(density)) continue;
    std::vector<NodeIndex> reached;
    for (NodeIndex node = 0; node < layout.nodes.size(); ++node) {
      if (layout.nodes[node].kind != NodeKind::device && !plant.is_passive(node) &&
          !ways_between(plant, device, node).empty())
        reached.push_back(node);
    }
    for (int wanted = dice.percent(75) ? 2 : 1; wanted > 0 && !reached.empty(); --wanted)
      std::erase(reached, layout.nodes[device].hosts.emplace_back(dice.any_of(reached)));
  }
}

// A device of the small class may send pictures too, which the proof allows.
void add_small_class(World& dice, Layout& layout) {
  layout.packets.small_dscp = 48;
  layout.packets.small_pcp = 6;
  for (Node& node : layout.nodes) {
    if (!node.hosts.empty() && dice.percent(40)) node.queue_class = QueueClass::small;
  }
}

}  // namespace

Layout with_passive_switches(Layout layout, std::uint64_t seed) {
  World dice(~seed);
  make_passive(dice, layout);
  give_hosts(dice, layout);
  // A stall with a hard bound makes no frame late, so a missed cycle still needs another excuse.
  const auto stall = static_cast<JitterIndex>(layout.profiles.size());
  layout.profiles.push_back({.name = "stall", .table = {{0, 0.5}, {1'500, 0}}});
  for (Node& node : layout.nodes) {
    if (!node.passive && dice.percent(30)) node.stall = stall;
  }
  if (dice.percent(50)) add_small_class(dice, layout);
  return layout;
}

}  // namespace hollowmere::simulation
