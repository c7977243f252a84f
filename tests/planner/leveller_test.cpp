// Slow messages leave room in their slots for shorter periods.

#include <gtest/gtest.h>

#include "analysis/bounds.h"
#include "planner/desk.h"

namespace hollowmere::workshop {
namespace {

constexpr Timing kMixed{.cycle_us = 2'000, .slot_us = 100, .hyperperiod_us = 120'000};

// A camera and a sensor share a trunk to a PLC.
struct Trunk {
  explicit Trunk(std::int32_t slot_bytes) {
    const NodeIndex near = sketch.network_switch();
    const NodeIndex far = sketch.network_switch();
    for (const NodeIndex device : {camera, sensor}) sketch.link(device, near, 1'000'000);
    sketch.link(near, far, slot_bytes);
    sketch.link(far, plc, 1'000'000);
  }

  Sketch sketch{kMixed};
  NodeIndex camera = sketch.device();
  NodeIndex sensor = sketch.device();
  NodeIndex plc = sketch.device();
};

Spec stream(NodeIndex source, NodeIndex sink, std::int32_t bytes, std::int32_t period_us, std::int32_t deadline_us) {
  Spec spec = chain(source, sink, deadline_us, {}, period_us);
  spec.bytes = bytes;
  return spec;
}

TEST(Leveller, APictureLeavesRoomForALoopWhateverASlotHolds) {
  for (const std::int32_t slot_bytes : {700, 1'250, 2'500, 4'000, 12'500, 125'000}) {
    SCOPED_TRACE(slot_bytes);
    const Trunk trunk(slot_bytes);
    Desk desk(trunk.sketch.plant());
    desk.admit(stream(trunk.camera, trunk.plc, 100 * slot_bytes, 60'000, 40'000));
    EXPECT_EQ(desk.put(stream(trunk.sensor, trunk.plc, 1'500, 2'000, 2'000)).index(), 0);
  }
}

TEST(Leveller, APictureTooTightToSpareAFrameInEverySlotSparesOneInSome) {
  const Trunk trunk(2 * 1'542 + 100);
  Desk desk(trunk.sketch.plant());
  // Its 400 frames take 20 ms at two in each slot, and 40 ms at one.
  desk.admit(stream(trunk.camera, trunk.plc, 600'000, 60'000, 26'000));
  EXPECT_EQ(desk.put(stream(trunk.sensor, trunk.plc, 1'500, 2'000, 2'000)).index(), 0);
}

TEST(Leveller, TheSinkKeepsSomeOfTheDeadline) {
  const Cell cell(1, 1, kMixed);
  Desk desk(cell.sketch.plant());
  Spec spec = chain(cell.camera, cell.plc, 40'000, {1'000}, 60'000);
  spec.bytes = 100'000;
  const GrantPtr grant = desk.admit(spec).front();
  spec.deadline_us -= 2'000;
  EXPECT_EQ(analysis::proof_fault(*desk.plant, spec, *grant), std::nullopt);
}

TEST(Leveller, AProtectedChainKeepsSlackForItsFallbackToStartLate) {
  const Cell cell(2, 1, kMixed);
  Desk desk(cell.sketch.plant());
  Spec spec = chain(cell.camera, cell.plc, 100'000, {1'000}, 60'000);
  spec.bytes = 100'000;  // 10 ms on each of two links
  spec.protection = Protection::edge;
  const GrantPtr grant = desk.admit(spec).front();
  spec.deadline_us = 62'000;
  EXPECT_EQ(analysis::proof_fault(*desk.plant, spec, *grant), std::nullopt);
}

// A levelled grant that failed its proof would be dropped in silence, and the chain refused. A chain with a survival
// time is not levelled, so it shows what fits.
TEST(Leveller, LevellingCostsNoChainItsPlace) {
  int admitted = 0;
  for (int seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    const RandomPlant made = random_plant(dice, kMixed, 5);
    Desk desk(made.plant);
    for (int count = 0; count < 20; ++count) {
      Spec spec = random_chain(dice, made, dice.pick<std::int32_t>({2'000, 3'000, 12'000, 40'000, 120'000}), 3);
      spec.id = "c" + std::to_string(count);
      spec.bytes = dice.between(0, spec.period_us);
      spec.deadline_us = dice.between(spec.period_us / 2, 3 * spec.period_us);
      for (Stage& stage : spec.stages) stage.out_bytes = dice.one_in(2) ? 100 : dice.between(0, spec.period_us / 2);
      Spec unlevelled = spec;
      unlevelled.survival_us = INT32_MAX;
      if (desk.planner.plan(unlevelled, {.explain = false}).index() != 0) continue;
      EXPECT_TRUE(analysis::is_within_bounds(*made.plant, spec, desk.admit(spec)));
      ++admitted;
    }
  }
  EXPECT_GT(admitted, 1'000);
}

}  // namespace
}  // namespace hollowmere::workshop
