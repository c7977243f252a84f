// What an attached chain does with the time that its proof leaves: default waits, a quicker pace, and its own phase.

#include <gmock/gmock.h>

#include <set>

#include "model/segment.h"
#include "planner/desk.h"

namespace hollowmere::workshop {
namespace {

constexpr Timing kFiftyHertz{.cycle_us = 20'000, .slot_us = 50, .hyperperiod_us = 20'000};

Spec inspection(NodeIndex camera, NodeIndex plc, std::int32_t bytes) {
  return {.source = camera,
          .sink = plc,
          .deadline_us = 40'000,
          .bytes = bytes,
          .period_us = 20'000,
          .stages = {{.wcet_us = 400, .out_bytes = 100, .program = "detect"}},
          .attached = true};
}

// Before each hop, in microseconds.
std::vector<Micros> idle_times_of(const Grant& grant) {
  std::vector<Micros> times;
  Micros end_us = grant.release_us;
  for (const Hop& hop : grant.hops) {
    times.push_back(Micros{hop.runs.front().first} * kFiftyHertz.slot_us - end_us);
    end_us = Micros{hop.runs.back().first + hop.runs.back().count} * kFiftyHertz.slot_us;
  }
  return times;
}

// N2521
TEST(DefaultWaits, FollowEachHopOfAnAttachedChainWithNoProfile) {
  Cell cell(1, 1, kFiftyHertz);
  Desk desk(cell.sketch.plant());
  Spec spec = inspection(cell.camera, cell.plc, 500);
  EXPECT_THAT(idle_times_of(*desk.admit(spec).front()), ::testing::ElementsAre(11'000, 1'000, 1'000, 1'000, 1'000));
  spec.attached = false;
  EXPECT_THAT(idle_times_of(*Desk(cell.sketch.plant()).admit(spec).front()), ::testing::Each(0));
}

TEST(DefaultWaits, ShrinkWithTheDeadlineAndRefuseNoChain) {
  Cell cell(1, 1, kFiftyHertz);
  Spec spec = inspection(cell.camera, cell.plc, 500);
  spec.deadline_us = 2'000;
  EXPECT_THAT(idle_times_of(*Desk(cell.sketch.plant()).admit(spec).front()),
              ::testing::ElementsAre(600, 100, 100, 100, 100));
  spec.deadline_us = 600;
  EXPECT_THAT(idle_times_of(*Desk(cell.sketch.plant()).admit(spec).front()), ::testing::Each(0));
}

TEST(DefaultWaits, LeaveAHopWithAProfileAlone) {
  Cell cell(1, 1, kFiftyHertz, 10);
  const GrantPtr grant = Desk(cell.sketch.plant()).admit(inspection(cell.camera, cell.plc, 500)).front();
  EXPECT_THAT(idle_times_of(*grant), ::testing::ElementsAre(1'000, 50, 50, 1'000, 50));
}

// Cameras with cables of 10 Gbit/s and a PLC on one passive switch, whose server has 25.
class OneHostedSwitch {
 public:
  explicit OneHostedSwitch(int count, int further_servers = 0) {
    const NodeIndex hub = sketch_.passive_switch();
    const NodeIndex server = sketch_.edge();
    sketch_.link(hub, server, 156'250);
    for (int index = 0; index < further_servers; ++index) sketch_.link(hub, sketch_.edge(1, {"gpu"}), 156'250);
    for (int index = 0; index <= count; ++index) sketch_.link(devices_.emplace_back(sketch_.device()), hub, 62'500);
    Layout layout = sketch_.plant()->layout();
    layout.nodes[hub].buffer_bytes = 4'000'000;
    for (const NodeIndex device : devices_) layout.nodes[device].hosts = {server};
    desk.emplace(std::make_shared<const Plant>(layout));
  }
  [[nodiscard]] Spec chain(int camera, std::int32_t bytes) const {
    return inspection(devices_[camera], devices_.back(), bytes);
  }

  std::optional<Desk> desk;

 private:
  Sketch sketch_{kFiftyHertz};
  std::vector<NodeIndex> devices_;
};

Micros time_to_send_us(const Grant& grant, std::int32_t bytes) {
  return Micros{bytes} * kFiftyHertz.slot_us / segment_at(grant.hops, 0).run().amount;
}

TEST(Haste, SpeedsPicturesUpAsFarAsEveryCameraCanHaveTheSame) {
  for (const auto& [count, most_us] : {std::pair(4, 600), std::pair(32, 4'000)}) {
    OneHostedSwitch cell(count);
    for (int camera = 0; camera < count; ++camera) {
      const GrantPtr grant = cell.desk->admit(cell.chain(camera, 262'144)).front();
      EXPECT_LT(time_to_send_us(*grant, 262'144), most_us) << camera << " of " << count;
    }
  }
}

TEST(Haste, LeavesPortsAloneThatTheLeastRatesWillFill) {
  OneHostedSwitch cell(32);
  for (int camera = 0; camera < 32; ++camera)
    EXPECT_GT(time_to_send_us(*cell.desk->admit(cell.chain(camera, 1'500'000)).front(), 1'500'000), 15'000);
}

TEST(Haste, LeavesRoomForFurtherChainsOfTheSameCamera) {
  OneHostedSwitch cell(1);
  EXPECT_LT(time_to_send_us(*cell.desk->admit(cell.chain(0, 2'000'000)).front(), 2'000'000), 4'000);
  for (int more = 0; more < 4; ++more) EXPECT_NO_THROW(cell.desk->admit(cell.chain(0, 2'000'000)));
}

// N2802
TEST(Haste, LeavesAStandbyAPacerOfItsOwn) {
  OneHostedSwitch cell(1, 2);
  Spec spec = cell.chain(0, 5'000);
  spec.deadline_us = 80'000;
  spec.standby = true;
  spec.stages[0].needs = {"gpu"};
  spec.stages[0].out_bytes = 800;
  const std::vector<GrantPtr> grants = cell.desk->admit(spec);
  ASSERT_EQ(grants.size(), 2);
  const Segment last = segments_of(grants[0]->hops).back();
  const Segment standbys = segments_of(grants[1]->hops).back();
  ASSERT_GT(last.run().amount, standbys.run().amount);
  EXPECT_NE(last.hops.front().pacer, standbys.hops.front().pacer);
}

TEST(Haste, ALaterGrantAtTheSamePaceHasALeadToo) {
  OneHostedSwitch cell(4);
  Spec spec = cell.chain(0, 262'144);
  spec.id = "line";
  const GrantPtr first = cell.desk->admit(spec).front();
  spec.stages[0].wcet_us *= 2;
  const GrantPtr second = cell.desk->admit(spec).front();
  EXPECT_EQ(time_to_send_us(*second, spec.bytes), time_to_send_us(*first, spec.bytes));
  EXPECT_GT(second->hops[2].runs.front().first * kFiftyHertz.slot_us - second->release_us, 11'000);
}

TEST(Stagger, GivesTheSeatsOfABatchPhasesThatLieApart) {
  OneHostedSwitch cell(4);
  std::set<std::int32_t> phases;
  std::set<std::int32_t> starts;
  for (int camera = 0; camera < 4; ++camera) {
    Spec spec = cell.chain(camera, 262'144);
    spec.stages[0].wcet_us = 4'000;
    spec.stages[0].batch_us = {4'000, 4'200, 4'400, 4'600};
    const GrantPtr grant = cell.desk->admit(spec).front();
    phases.insert(grant->release_us);
    starts.insert(grant->hops[grant->seats.at(0).hop].runs.front().first % 400);
  }
  EXPECT_EQ(starts.size(), 1);
  ASSERT_EQ(phases.size(), 4);
  EXPECT_EQ(std::ranges::adjacent_find(phases, [](auto one, auto next) { return next - one < 1'000; }), phases.end());
}

}  // namespace
}  // namespace hollowmere::workshop
