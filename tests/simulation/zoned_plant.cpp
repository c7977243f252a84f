#include "simulation/zoned_plant.h"

#include <array>

#include "simulation/small_plant.h"

namespace hollowmere::simulation {

Layout with_zones(Layout layout, std::uint64_t seed) {
  World dice(seed ^ key_of_name("zones"));
  const auto cells = static_cast<std::uint32_t>(layout.nodes.size()) / kNodesInCell;
  const std::uint32_t rooms = 2 + dice.below(2);
  const bool are_rooms_in_a_row = dice.percent(50);
  const unsigned switches_in_rooms = dice.any_of(std::array{0U, 30U, 60U});
  for (std::uint32_t cell = 0; cell < cells; ++cell) {
    const std::string room = fmt::format("room{}", are_rooms_in_a_row ? cell * rooms / cells : cell % rooms);
    const std::string shop = dice.percent(switches_in_rooms) ? room
                             : dice.percent(70)              ? fmt::format("shop{}", cell)
                                                             : "";
    layout.nodes[edge_of(cell)].zone = room;
    for (const NodeIndex node : {switch_of(cell), camera_of(cell), plc_of(cell)}) layout.nodes[node].zone = shop;
  }
  return layout;
}

}  // namespace hollowmere::simulation
