// N1641, N1642 and N1643: a small file must not make a controller derive more than it can hold.

#include "format/plant_limits.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "format/document.h"
#include "format/write.h"
#include "support/small_plant.h"

namespace hollowmere::format {
namespace {

using ::testing::HasSubstr;

class PlantLimit : public ::testing::Test {
 protected:
  NodeIndex add(Node node, NodeIndex neighbour) {
    const auto index = static_cast<NodeIndex>(layout.nodes.size());
    node.id = "n" + std::to_string(layout.nodes.size());
    layout.links.push_back({node.id, index, neighbour, 1'000, 1, 125'000});
    layout.nodes.push_back(std::move(node));
    return index;
  }
  // Gives the last.
  NodeIndex add_row_of_switches(int count, NodeIndex last = testing::kSwitch) {
    while (count-- > 0) last = add({.kind = NodeKind::network_switch, .passive = true, .buffer_bytes = 500'000}, last);
    return last;
  }
  std::vector<NodeIndex> add_servers(std::size_t count, NodeIndex on) {
    std::vector<NodeIndex> servers(count);
    for (NodeIndex& server : servers) server = add({.kind = NodeKind::edge, .lanes = 1}, on);
    return servers;
  }
  [[nodiscard]] std::string refusal(const Plant* stored = nullptr) const {
    std::string text;
    write_layout(text, layout);
    try {
      const boost::json::value file = parse_json(text);
      read_layout(Field(file), PlantLimits(stored));
    } catch (const InputError& error) {
      return error.what();
    }
    return "";
  }

  Layout layout = testing::small_layout();
};

TEST_F(PlantLimit, OnThePortsOfAPassiveSwitch) {
  const NodeIndex hall = add_row_of_switches(1);
  add_servers(2'047, hall);
  EXPECT_EQ(refusal(), "");
  add_servers(1, hall);
  EXPECT_THAT(refusal(), HasSubstr("2048 links of one node"));
}

TEST_F(PlantLimit, N2343OnZonesThatDifferOnlyInTheirCaseUnlessTheClusterHasThem) {
  add({.kind = NodeKind::edge, .zone = "east", .lanes = 1}, testing::kSwitch);
  add({.kind = NodeKind::edge, .zone = "West", .lanes = 1}, testing::kSwitch);
  EXPECT_EQ(refusal(), "");
  const Plant before(layout);
  add({.kind = NodeKind::edge, .zone = "East", .lanes = 1}, testing::kSwitch);
  EXPECT_THAT(refusal(), ::testing::AllOf(HasSubstr(R"("east")"), HasSubstr(R"("East")")));
  EXPECT_THAT(refusal(&before), HasSubstr("differ only in their case"));
  const Plant stored(layout);
  EXPECT_EQ(refusal(&stored), "");
}

TEST_F(PlantLimit, OnPassiveSwitches) {
  add_row_of_switches(20'001);
  EXPECT_THAT(refusal(), HasSubstr("20000 passive switches"));
}

TEST_F(PlantLimit, OnTheLengthOfAllStretches) {
  const NodeIndex near = add_row_of_switches(1);
  const std::vector<NodeIndex> hosts = add_servers(8, near);
  const NodeIndex far = add_row_of_switches(1'100, near);
  for (int device = 0; device < 1'000; ++device) add({.hosts = hosts}, far);
  EXPECT_THAT(refusal(), HasSubstr("between hosted devices and their hosts"));
}

TEST_F(PlantLimit, OnTheSearchForProbes) {
  for (int hall = 0; hall < 50; ++hall) add_servers(2'000, add_row_of_switches(1));
  EXPECT_THAT(refusal(), HasSubstr("steps of the search"));
}

TEST_F(PlantLimit, OnAllSlots) {
  add_servers(17'000, testing::kSwitch);
  EXPECT_EQ(refusal(), "");
  layout.timing.hyperperiod_us = 20'000'000;
  EXPECT_THAT(refusal(), HasSubstr("1000000000 slots"));
}

TEST_F(PlantLimit, AStoredPlantMayStayAsLargeAsItIs) {
  const NodeIndex hall = add_row_of_switches(1);
  add_servers(2'100, hall);
  const Plant stored(layout);
  add_servers(1, testing::kSwitch);
  EXPECT_EQ(refusal(&stored), "");
  add_servers(1, hall);
  EXPECT_THAT(refusal(&stored), HasSubstr("2101 links of one node"));
}

}  // namespace
}  // namespace hollowmere::format
