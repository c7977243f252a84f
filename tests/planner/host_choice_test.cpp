// N1608: each combination of hosts is tried before a chain is refused.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/segment.h"
#include "planner/desk.h"
#include "planner/grant_search.h"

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

TEST_F(HostChoice, ACameraJoinsTheHostThatHasJobsOfItsPeriod) {
  const NodeIndex other = sketch.device();
  connect({camera, other, plc, first, second, third});
  build({{camera, {second}}, {other, {first, second}}, {plc, {third}}});
  spec.stages = {{.wcet_us = 1'000, .out_bytes = 64}};
  desk->admit(spec);
  std::tie(spec.id, spec.source) = std::pair("next", other);
  EXPECT_EQ(hosts_of(spec), std::vector({second, third}));
}

// More cameras than the trunk of their one tree can carry, though there is a second trunk.
class FullTrunk : public HostChoice {
 protected:
  FullTrunk() {
    const NodeIndex cell = sketch.passive_switch();
    for (int trunk = 0; trunk < 2; ++trunk) sketch.link(cell, hub, kGigabit);
    connect({plc, first, second, third}, 10 * kGigabit);
    std::vector<std::pair<NodeIndex, std::vector<NodeIndex>>> hosts{{plc, {first, second, third}}};
    for (NodeIndex& one : cameras) {
      sketch.link(one = sketch.device(), cell, kGigabit);
      hosts.push_back({one, {first, second, third}});
    }
    sketch.link(camera, cell, kGigabit);
    connect({fourth});
    build(hosts);
    spec.deadline_us = 50'000;
    spec.bytes = 500'000;
    spec.stages = {{.wcet_us = 1'000, .out_bytes = 64}};
  }

  const Spec& chain(std::size_t number) {
    std::tie(spec.id, spec.source) = std::pair(std::to_string(number), cameras.at(number));
    return spec;
  }

  std::array<NodeIndex, 70> cameras;
};

TEST_F(FullTrunk, IsRefusedWithoutASearchAndNamesTheRemedy) {
  std::size_t held = 0;
  while (desk->put(chain(held)).index() == 0) ++held;
  EXPECT_GE(held, 10U);
  spec.bytes *= 2;
  const std::int64_t used = desk->planner.search().effort().used();
  const Refusal refusal = desk->refuse(spec);
  EXPECT_EQ(desk->planner.search().effort().used(), used);
  EXPECT_EQ(refusal.reason, Reason::no_room);
  EXPECT_THAT(refusal.message, ::testing::ContainsRegex("its rates come to .* states no tree.*`assign`"));
}

TEST_F(FullTrunk, PicturesLeaveSomeOfAPortsMemoryToSmallMessages) {
  Layout layout = plant->layout();
  layout.nodes[plant->ports(cameras[0]).front().to].port_buffer_bytes = 100'000;
  desk.emplace(plant = std::make_shared<const Plant>(layout));
  spec.bytes = 3'000;
  std::size_t held = 0;
  while (desk->put(chain(held)).index() == 0) ++held;
  EXPECT_THAT(desk->refuse(spec).message, ::testing::HasSubstr("too little of its memory to small messages"));
  spec.bytes = 200;
  for (std::size_t loop = 0; loop < 8; ++loop) EXPECT_EQ(desk->put(chain(held + loop)).index(), 0U) << loop;
}

TEST_F(FullTrunk, APlannerThatOnlyFollowsPlansAsOneThatChecks) {
  planner::Planner follower(plant);
  std::vector<GrantPtr> booked;
  for (std::size_t number = 0; number < 8; ++number)
    follower.book_unchecked(booked.emplace_back(desk->admit(chain(number)).front()));
  for (const GrantPtr& grant : std::span(booked).first(3)) {
    follower.release(*grant);
    desk->planner.search().bookings().release(*grant);
  }
  const Spec& next = chain(8);
  EXPECT_EQ(*std::get<0>(follower.plan(next)).front(), *std::get<0>(desk->planner.plan(next)).front());
  const Levels& levels = desk->planner.search().bookings().levels();
  for (const Hop& hop : booked.back()->hops)
    EXPECT_EQ(follower.search().bookings().levels().level(hop.resource, hop.queue_class),
              levels.level(hop.resource, hop.queue_class));
}

}  // namespace
}  // namespace hollowmere::workshop
