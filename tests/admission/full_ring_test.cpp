// On a ring a standby has to share some part with its twin.

#include "bench.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;

// The camera, kEdgeA, kEdgeB and the PLC each have one switch of four. kEdgeC has no cable.
Layout ring_layout() {
  Layout layout = small_layout();
  layout.timing.slot_us = 125;
  constexpr NodeIndex kEast = 6, kSouth = 7, kWest = 8;
  for (const char* id : {"east", "south", "west"}) layout.nodes.push_back({id, NodeKind::network_switch});
  layout.links[link_to(kEdgeA)].b = kEast;
  layout.links[link_to(kEdgeB)].b = kSouth;
  layout.links[link_to(kPlc)].b = kWest;
  layout.links.pop_back();
  for (const auto& [a, b] : {std::pair{kSwitch, kEast}, {kEast, kSouth}, {kSouth, kWest}, {kWest, kSwitch}})
    layout.links.push_back({layout.nodes[a].id + "-" + layout.nodes[b].id, a, b, 1'000, 5});
  for (Link& link : layout.links) link.slot_bytes = 15'625;
  return layout;
}

// How many more chains say that they lack their standby once the full plant has gained an idle switch.
std::ptrdiff_t newly_missing(std::size_t first) {
  Layout layout = ring_layout();
  Bench bench(layout);
  for (std::size_t index = first; index < first + 24; ++index) {
    Spec spec = chain_spec("c" + std::to_string(index), std::array{400, 900, 1'500, 2'500}[index % 4]);
    spec.deadline_us = std::array{3'000, 5'000, 20'000}[index % 3];
    spec.bytes = index % 5 < 2 ? 3'000 : 30'000;
    spec.standby = true;
    bench.put(spec);
  }
  bench.settle();
  const auto missing = [&] {
    return std::ranges::count(bench.ledger.tables().sorted_chains(), true, &Chain::standby_missing);
  };
  const std::ptrdiff_t before = missing();
  layout.nodes.push_back({"idle", NodeKind::network_switch});
  EXPECT_FALSE(bench.leader.apply({bench.checked(layout)}).again);
  bench.settle();
  return missing() - before;
}

TEST(FullRing, AnUnrelatedChangeOfThePlantCostsNoChainItsStandby) {
  std::ptrdiff_t more = 0;
  for (std::size_t first = 0; first < 12; ++first) more += newly_missing(first);
  EXPECT_LE(more, 0);
}

}  // namespace
}  // namespace hollowmere::admission
