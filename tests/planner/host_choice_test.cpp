// N1608: each combination of hosts is tried before a chain is refused.

#include <gtest/gtest.h>

#include "model/segment.h"
#include "planner/desk.h"

namespace hollowmere::workshop {
namespace {

constexpr std::int32_t kGigabit = 12'500;

// Cameras, a PLC and three servers on one passive switch. A slow cable cannot carry a frame within the deadline.
class HostChoice : public testing::Test {
 protected:
  void build(const std::vector<std::pair<NodeIndex, std::vector<NodeIndex>>>& hosts) {
    Layout layout = sketch.plant()->layout();
    for (const auto& [device, own] : hosts) layout.nodes[device].hosts = own;
    plant = std::make_shared<const Plant>(layout);
    desk.emplace(plant);
  }
  void connect(const std::vector<NodeIndex>& nodes, std::int32_t speed = kGigabit) {
    for (const NodeIndex node : nodes) sketch.link(node, hub, speed);
  }
  std::vector<NodeIndex> hosts_of(const Spec& chain) {
    std::vector<NodeIndex> hosts;
    for (const Stretch& stretch : stretches_of(*plant, *desk->admit(chain).front())) hosts.push_back(stretch.host);
    return hosts;
  }

  Sketch sketch{{.cycle_us = 50'000, .slot_us = 100, .hyperperiod_us = 50'000}};
  NodeIndex hub = sketch.passive_switch();
  NodeIndex camera = sketch.device();
  NodeIndex plc = sketch.device();
  NodeIndex first = sketch.edge();
  NodeIndex second = sketch.edge();
  NodeIndex third = sketch.edge();
  NodeIndex fourth = sketch.edge();
  Spec spec{.id = "line", .source = camera, .sink = plc, .deadline_us = 20'000, .bytes = 100'000, .period_us = 50'000};
  std::shared_ptr<const Plant> plant;
  std::optional<Desk> desk;
};

TEST_F(HostChoice, TheCamerasFirstHostIsTriedWithThePlcsSecond) {
  connect({camera, plc, first, fourth});
  connect({second, third}, kGigabit / 100);
  build({{camera, {first, second}}, {plc, {third, fourth}}});
  EXPECT_EQ(hosts_of(spec), std::vector({first, fourth}));
}

TEST_F(HostChoice, ALongFastWayToAHostIsTriedAfterAShortSlowOne) {
  const NodeIndex far = sketch.passive_switch();
  connect({camera, plc, far});
  connect({first}, kGigabit / 100);
  sketch.link(first, far, kGigabit);
  build({{camera, {first}}, {plc, {first}}});
  EXPECT_EQ(hosts_of(spec), std::vector({first, first}));
}

TEST_F(HostChoice, OnlyACompleteSearchSaysImpossible) {
  connect({camera, plc});
  std::vector<NodeIndex> many;
  while (many.size() < 9) many.push_back(sketch.edge());
  connect(many);
  connect({first, second, third, fourth});
  spec.deadline_us = 100;
  build({{camera, {first, second}}, {plc, {third, fourth}}});
  EXPECT_EQ(desk->refuse(spec).reason, Reason::impossible);
  build({{camera, many}, {plc, many}});
  EXPECT_EQ(desk->refuse(spec).reason, Reason::search_gave_up);
}

}  // namespace
}  // namespace hollowmere::workshop
