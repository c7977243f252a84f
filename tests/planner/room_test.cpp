// A refusal says "no room" only where other chains have taken it.

#include <gtest/gtest.h>

#include "planner/desk.h"

namespace hollowmere::workshop {
namespace {

TEST(Room, TheLastSlotsWorthOfALinkIsTakenThoughItLiesInTwoSlots) {
  Sketch sketch({.cycle_us = 4'000, .slot_us = 1'000, .hyperperiod_us = 4'000});
  const NodeIndex hub = sketch.network_switch();
  const NodeIndex camera = sketch.device();
  const NodeIndex plc = sketch.device();
  for (const NodeIndex device : {camera, plc}) sketch.link(device, hub, 12'500);
  Spec spec = chain(camera, plc, 100'000, {}, 4'000);
  spec.bytes = 12'122;
  spec.release_us = 0;
  Desk desk(sketch.plant());
  for (int copy = 0; copy < 4; ++copy) desk.admit(spec);
  EXPECT_EQ(desk.refuse(spec).reason, Reason::no_room);
}

TEST(Room, AChainWhoseOnlyOtherWayIsTooSlowIsImpossible) {
  Cell cell;
  cell.sketch.link(cell.sketch.edge(1, {"gpu"}), cell.hub, 1'000, kNoJitter, 5'000);
  Spec spec = chain(cell.camera, cell.plc, 4'000, {500});
  spec.protection = Protection::edge;
  const Refusal refusal = Desk(cell.sketch.plant()).refuse(spec);
  EXPECT_EQ(refusal.reason, Reason::impossible);
  EXPECT_EQ(refusal.part, node_part(cell.edges.front()));
}

TEST(Room, AChainWhoseOnlyOtherWayHasFailedIsUnhealthy) {
  const Cell cell(2);
  Desk desk(cell.sketch.plant());
  desk.planner.set_open(node_part(cell.edges.back()), false);
  Spec spec = chain(cell.camera, cell.plc, 4'000, {500});
  spec.protection = Protection::edge;
  EXPECT_EQ(desk.refuse(spec).reason, Reason::path_unhealthy);
}

TEST(Room, OneSpareServesFullNodesWhateverTheChainsAreCalled) {
  constexpr Timing kWorks{.cycle_us = 10'000, .slot_us = 125, .hyperperiod_us = 10'000};
  const Cell cell(4, 1, kWorks);
  for (const std::string prefix : {"p", "copy ", "line-4-"}) {
    Desk desk(cell.sketch.plant());
    Spec spec = chain(cell.camera, cell.plc, 30'000, {1'500}, kWorks.cycle_us);
    spec.protection = Protection::edge;
    for (int copy = 0; copy < 3 * 6; ++copy) {
      spec.id = prefix + std::to_string(copy);
      desk.admit(spec);
    }
    spec.id = "one too many";
    EXPECT_EQ(desk.refuse(spec).reason, Reason::no_room);
  }
}

}  // namespace
}  // namespace hollowmere::workshop
