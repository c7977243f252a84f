// Nodes that differ in speed, labels and memory, and a chain beside its own grants.

#include <gtest/gtest.h>

#include "planner/desk.h"

namespace hollowmere::planner {
namespace {

using workshop::Cell;
using workshop::chain;
using workshop::Desk;

NodeIndex host_of(const std::vector<GrantPtr>& grants, std::size_t grant = 0, std::size_t stage = 0) {
  std::vector<NodeIndex> hosts;
  for (const Hop& hop : grants.at(grant)->hops) {
    if (!is_link_resource(hop.resource)) hosts.push_back(index_of_resource(hop.resource));
  }
  return hosts.at(stage);
}

template <class Edit>
PlantPtr edited(const Cell& cell, Edit edit) {
  Layout layout = cell.sketch.plant()->layout();
  edit(layout.nodes);
  return std::make_shared<const Plant>(std::move(layout));
}

TEST(Hardware, AJobThatIsTooLongForOldNodesRunsOnANewOne) {
  const Cell cell(3);
  Desk desk(edited(cell, [&](auto& nodes) { nodes[cell.edges[1]].labels = {"gpu", "new", "shared"}; }));
  Spec spec = chain(cell.camera, cell.plc, 2'000, {2'500});
  spec.stages[0].wcet_us_on = {{"new", 600}, {"shared", 900}};
  const std::vector<GrantPtr> grants = desk.admit(spec);
  EXPECT_EQ(host_of(grants), cell.edges[1]);
  EXPECT_EQ(grants[0]->hops[2].runs[0].count, 9);
}

TEST(Hardware, PlainChainsLeaveTheLabelledNodeForLast) {
  const Cell cell(3);
  Desk desk(edited(cell, [&](auto& nodes) { nodes[cell.edges[1]].labels = nodes[cell.edges[2]].labels = {}; }));
  const Spec plain = chain(cell.camera, cell.plc, 6'000, {1'200});
  EXPECT_NE(host_of(desk.admit(plain)), cell.edges[0]);
  EXPECT_NE(host_of(desk.admit(plain)), cell.edges[0]);
  EXPECT_EQ(host_of(desk.admit(plain)), cell.edges[0]);
}

TEST(Hardware, StagesOfOneChainAreSpreadOverTheMemoryThatThereIs) {
  const Cell cell(2);
  Desk desk(
      edited(cell, [&](auto& nodes) { nodes[cell.edges[0]].memory_mb = nodes[cell.edges[1]].memory_mb = 4'000; }));
  Spec spec = chain(cell.camera, cell.plc, 6'000, {100, 100});
  for (Stage& stage : spec.stages) stage.memory_mb = 3'000;
  const std::vector<GrantPtr> grants = desk.admit(spec);
  EXPECT_NE(host_of(grants, 0, 0), host_of(grants, 0, 1));
  EXPECT_EQ(desk.refuse(spec).reason, Reason::no_room);
  spec.stages[1].memory_mb = 5'000;
  const Refusal refusal = desk.refuse(spec);
  EXPECT_EQ(refusal.reason, Reason::impossible);
  EXPECT_EQ(refusal.field, "stages[1].memory_mb");
}

TEST(Hardware, ARepairGoesWhereItsProgramIsLoaded) {
  for (const std::size_t loaded : {1, 2, 3}) {
    const Cell cell(4);
    Desk desk(cell.sketch.plant());
    Spec spec = chain(cell.camera, cell.plc, 6'000, {300});
    spec.stages[0].program = "surface";
    spec.stages[0].startup_us = 4'000'000;
    const auto pinned = [&](std::size_t edge) {
      Spec one = spec;
      one.stages[0].on = {cell.edges[edge]};
      return one;
    };
    // Best fit alone would choose this other node.
    Spec other = chain(cell.camera, cell.plc, 6'000, {1'700});
    other.stages[0].on = {cell.edges[loaded % 3 + 1]};
    desk.admit(other);
    desk.admit(pinned(loaded));
    const GrantPtr lost = desk.admit(pinned(0)).front();
    desk.planner.set_open(node_part(cell.edges[0]), false);
    EXPECT_EQ(host_of(desk.admit(spec, {.replaces = lost})), cell.edges[loaded]);
  }
}

TEST(Hardware, AStandbyGoesToAnotherZoneThatIsAsNear) {
  const Cell cell(4);
  Desk desk(edited(cell, [&](auto& nodes) {
    for (std::size_t i = 0; i < 4; ++i) nodes[cell.edges[i]].zone = i < 2 ? "room-a" : "room-b";
  }));
  Spec spec = chain(cell.camera, cell.plc, 6'000, {300});
  spec.standby = true;
  const std::vector<GrantPtr> grants = desk.admit(spec);
  EXPECT_NE(desk.plant->zone_of(host_of(grants, 0)), desk.plant->zone_of(host_of(grants, 1)));
}

TEST(OwnSlots, ACameraThatFillsMostOfItsLinkGetsAStandbyAndCanMove) {
  for (const bool standby : {false, true}) {
    const Cell cell(3);
    Desk desk(cell.sketch.plant());
    Spec spec = chain(cell.camera, cell.plc, 9'000, {300});
    spec.id = "wide";
    spec.bytes = 13'000;
    spec.standby = standby;
    const std::vector<GrantPtr> first = desk.admit(spec);
    desk.planner.set_open(node_part(host_of(first)), false);
    EXPECT_EQ(desk.admit(spec).front()->release_us, first.front()->release_us);
    spec.id = "another";
    EXPECT_EQ(desk.refuse(spec).shortage->resource, first.front()->hops.front().resource);
  }
}

}  // namespace
}  // namespace hollowmere::planner
