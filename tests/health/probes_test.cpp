#include "model/probes.h"

#include <gtest/gtest.h>
#include <map>

#include "health/passive_plants.h"

namespace hollowmere::health {
namespace {

// For each part, those that lie on every way that passes it.
std::map<PartIndex, std::set<PartIndex>> companions_on(const Plant& plant, std::span<const Way> ways) {
  std::map<PartIndex, std::set<PartIndex>> companions;
  for (const Way& way : ways) {
    const std::set<PartIndex> parts = all_parts_of(plant, way);
    for (const PartIndex part : parts)
      std::erase_if(companions.try_emplace(part, parts).first->second,
                    [&](PartIndex other) { return !parts.contains(other); });
  }
  return companions;
}

TEST(Probes, TellApartWhateverAllWaysTogetherWould) {
  for (std::uint32_t seed = 0; seed < 500; ++seed) {
    const PlantPtr plant = random_passive_plant(seed);
    ASSERT_TRUE(companions_on(*plant, probes_of(*plant).all()) ==
                companions_on(*plant, all_ways_between_agents(*plant)))
        << seed;
  }
}

TEST(Probes, GoRoundARingWithoutAgentsButNotToAHostedDevice) {
  Cabling cabling;
  constexpr int kSwitches = 40;
  for (int index = 0; index < kSwitches; ++index) cabling.add_switch();
  for (int index = 0; index < kSwitches; ++index) cabling.join(index, (index + 1) % kSwitches);
  const NodeIndex camera = cabling.add_hosted(20, {cabling.add_host(0), cabling.add_host(1)});
  const Plant plant(cabling.layout);
  EXPECT_EQ(probes_of(plant).all().size(), 2);
  for (LinkIndex link = 0; link < plant.links().size(); ++link)
    EXPECT_EQ(probes_of(plant).pass(link_part(link)), plant.links()[link].b != camera);
}

TEST(Probes, AreFewForEachAgentAndLinkOfACampusAndWatchEachServerFromAnotherZone) {
  const PlantPtr plant = passive_campus(20);
  const Probes& probes = probes_of(*plant);
  std::vector<int> loads(plant->links().size());
  for (const Way& way : probes.all()) {
    for (const ResourceIndex link : links_of(*plant, way)) ++loads[index_of_resource(link)];
  }
  EXPECT_GE(std::ranges::min(loads), 2);
  EXPECT_LE(std::ranges::max(loads), 78);  // half of what fits in a gigabit link's unbooked share
  std::size_t most = 0;
  for (NodeIndex node = 0; node < plant->nodes().size(); ++node) {
    most = std::max(most, probes.at(node).size());
    if (plant->nodes()[node].kind != NodeKind::edge) continue;
    ASSERT_TRUE(std::ranges::any_of(probes.at(node), [&](const Way& way) {
      return plant->zone_of(plant->from(way.first)) != plant->zone_of(plant->to(way.last));
    }));
  }
  EXPECT_LE(most, 8);
  EXPECT_LE(probes.all().size(), 15'000 * 3 / 2);
}

}  // namespace
}  // namespace hollowmere::health
