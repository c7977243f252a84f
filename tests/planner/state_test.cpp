#include <gmock/gmock.h>

#include "analysis/proof.h"
#include "model/state.h"
#include "planner/desk.h"

namespace hollowmere::workshop {
namespace {

using testing::HasSubstr;

// A ring of three switches with a server on each, and 4 ms of jitter on every hop.
class StateLoop : public testing::Test {
 protected:
  StateLoop() {
    const JitterIndex jitter = sketch.table({{4'000, 0}});
    const std::array switches{sketch.network_switch(), sketch.network_switch(), sketch.network_switch()};
    for (std::size_t index = 0; index < switches.size(); ++index) {
      sketch.link(switches[index], switches[(index + 1) % switches.size()], 125'000, jitter);
      sketch.link(switches[index], sketch.edge(1, {}, jitter), 125'000, jitter);
    }
    sketch.link(camera, switches[0], 12'500, jitter);
    sketch.link(plc, switches[1], 12'500, jitter);
    plant = sketch.plant();
  }

  [[nodiscard]] Spec tracker(std::int32_t period_us) const {
    Spec spec = chain(camera, plc, 100'000, {}, period_us);
    spec.stages = {{.wcet_us = 8'000, .out_bytes = 1'000}, {.wcet_us = 1'000, .out_bytes = 200, .state_bytes = 4'096}};
    return spec;
  }

  Sketch sketch{{.cycle_us = 10'000, .slot_us = 100, .hyperperiod_us = 330'000}};
  NodeIndex camera = sketch.device();
  NodeIndex plc = sketch.device();
  PlantPtr plant;
};

TEST_F(StateLoop, IsBookedBothWaysAndLeavesAfterTheDeadlineOfTheFrameBefore) {
  const Spec spec = tracker(33'000);
  const GrantPtr grant = std::get<0>(planner::Planner(plant).plan(spec)).front();
  ASSERT_EQ(analysis::proof_fault(*plant, spec, *grant), std::nullopt);
  Grant early = *grant;
  std::size_t links = 0;
  for (const WalkedHop& hop : walk(spec, *grant)) {
    if (hop.is_job() || (hop.message != sent_by(plc) && hop.message != made_by(1))) continue;
    ++links;
    std::int64_t bytes = 0;
    for (const hollowmere::Run& run : hop.runs()) bytes += std::int64_t{run.count} * run.amount;
    EXPECT_GT(bytes, 4'096 + kStateHeadBytes);
    if (hop.after().empty()) early.hops[hop.index].runs.front().first = (grant->release_us + 67'000) / 100 - 1;
  }
  EXPECT_GE(links, 4);
  EXPECT_THAT(analysis::proof_fault(*plant, spec, early).value_or(""), HasSubstr("before the deadline of the frame"));
}

// From a server on another switch than the PLC's, the loop takes 29 ms of the 33.
TEST_F(StateLoop, IsProtectedIfItJustFitsThePeriod) {
  Spec spec = tracker(33'000);
  spec.protection = Protection::edge;
  EXPECT_EQ(planner::Planner(plant).plan(spec).index(), 0);
  spec.protection = Protection::none;
  spec.standby = true;
  EXPECT_EQ(planner::Planner(plant).plan(spec).index(), 0);
}

// The picture takes half of a period on the camera's cable, and a fallback has to take it from there.
TEST_F(StateLoop, IsProtectedBehindALargePictureAtAnyDeadlineThatLeavesTime) {
  Spec spec = tracker(33'000);
  spec.protection = Protection::edge;
  spec.bytes = 2'000'000;
  for (spec.deadline_us = 80'000; spec.deadline_us <= 200'000; spec.deadline_us += 10'000)
    EXPECT_EQ(planner::Planner(plant).plan(spec).index(), 0) << spec.deadline_us;
}

// A request that has lost several races asks for a random phase.
TEST_F(StateLoop, KeepsItsPhaseForANewSpec) {
  Spec spec = tracker(33'000);
  spec.attached = true;
  for (Stage& stage : spec.stages) stage.program = "model";
  planner::Planner planner(plant);
  const GrantPtr old = std::get<0>(planner.plan(spec)).front();
  ASSERT_TRUE(planner.book(old));
  const planner::Plan plan =
      planner.plan(spec, {.release_us = (old->release_us + 5'000) % 33'000, .is_new_spec = true});
  EXPECT_EQ(std::get<0>(plan).front()->release_us, old->release_us);
}

TEST_F(StateLoop, IsRefusedWithItsReasonIfItOutlastsThePeriod) {
  const Refusal refusal = std::get<Refusal>(planner::Planner(plant).plan(tracker(10'000)));
  EXPECT_EQ(refusal.reason, Reason::impossible);
  EXPECT_EQ(refusal.field, "stages[1].state_bytes");
  EXPECT_THAT(refusal.message, HasSubstr("and back within the period of 10000 us"));
  EXPECT_FALSE(refusal.best_deadline_us);
}

}  // namespace
}  // namespace hollowmere::workshop
