// A hosted camera is set to the pace of its chain's first grant, and later grants must do with that.

#include <gtest/gtest.h>

#include "model/segment.h"
#include "planner/desk.h"

namespace hollowmere::workshop {
namespace {

// The camera may be hosted by a server on its own switch, or by one behind a trunk with that delay.
class CameraPace : public testing::Test {
 protected:
  void build(std::int32_t trunk_delay_us) {
    constexpr std::int32_t kGigabit = 12'500;
    const NodeIndex own_switch = sketch.passive_switch();
    const NodeIndex far_switch = sketch.passive_switch();
    sketch.link(own_switch, far_switch, kGigabit, kNoJitter, trunk_delay_us);
    for (const NodeIndex node : {camera, near, plc}) sketch.link(node, own_switch, kGigabit);
    sketch.link(far, far_switch, kGigabit);
    Layout layout = sketch.plant()->layout();
    layout.nodes[camera].hosts = {near, far};
    desk.emplace(std::make_shared<const Plant>(layout));
  }

  GrantPtr place_on(NodeIndex server, const planner::PlanOptions& options = {}) {
    desk->planner.set_open(node_part(near), server == near);
    desk->planner.set_open(node_part(far), server == far);
    return desk->admit(spec, options).front();
  }
  GrantPtr repair_on(NodeIndex server, const GrantPtr& lost) {
    desk->release(*lost);
    return place_on(server, {.replaces = lost});
  }
  static std::int32_t pace_of(const GrantPtr& grant) { return segment_at(grant->hops, 0).run().amount; }

  Sketch sketch{{.cycle_us = 50'000, .slot_us = 100, .hyperperiod_us = 50'000}};
  NodeIndex camera = sketch.device();
  NodeIndex plc = sketch.device();
  NodeIndex near = sketch.edge();
  NodeIndex far = sketch.edge();
  Spec spec{.id = "line",
            .source = camera,
            .sink = plc,
            .deadline_us = 30'000,
            .bytes = 1'000'000,
            .period_us = 50'000,
            .stages = {{.wcet_us = 5'000, .out_bytes = 100, .program = "detect"}},
            .attached = true};
  std::optional<Desk> desk;
};

TEST_F(CameraPace, StaysThroughRepairsToAnotherHostAndBack) {
  build(100);
  const GrantPtr first = place_on(near);
  const GrantPtr second = repair_on(far, first);
  EXPECT_EQ(pace_of(second), pace_of(first));
  EXPECT_EQ(pace_of(repair_on(near, second)), pace_of(first));
}

// Release 0.5.0 gave a real camera only the time that a simulated one gets.
TEST_F(CameraPace, N1579StaysThoughItsGrantHadNoTimeForALeaderAndATrailer) {
  build(100);
  spec.bytes = 6'000;
  spec.attached = false;
  const GrantPtr first = place_on(near);
  desk->release(*first);
  Grant old = *first;
  old.payloads = {{sent_by(camera), spec.bytes}};
  spec.attached = true;
  EXPECT_EQ(pace_of(place_on(near, {.replaces = std::make_shared<const Grant>(old)})), pace_of(first));
}

TEST_F(CameraPace, N1579AndARepairKeepsThatTime) {
  build(100);
  spec.bytes = 6'000;
  const GrantPtr second = repair_on(far, place_on(near));
  EXPECT_GE(pace_of(second) * segment_at(second->hops, 0).run().count, 5 * 1'542);
}

TEST_F(CameraPace, StaysThroughADrainAndALaterDeadline) {
  build(100);
  const GrantPtr first = place_on(near);
  spec.deadline_us = 45'000;
  EXPECT_EQ(pace_of(place_on(far)), pace_of(first));
}

TEST_F(CameraPace, RisesIfTheDeadlineNeedsThatAndNeverFalls) {
  build(4'000);
  const GrantPtr first = place_on(near);
  const GrantPtr second = repair_on(far, first);
  EXPECT_GT(pace_of(second), pace_of(first));
  EXPECT_EQ(pace_of(repair_on(near, second)), pace_of(second));
}

TEST_F(CameraPace, IsChosenAfreshForFramesOfAnotherSize) {
  build(100);
  const GrantPtr first = place_on(near);
  spec.bytes /= 20;
  EXPECT_LT(pace_of(place_on(far)), pace_of(first));
}

}  // namespace
}  // namespace hollowmere::workshop
