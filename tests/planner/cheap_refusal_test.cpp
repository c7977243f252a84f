#include <gtest/gtest.h>

#include "planner/desk.h"
#include "planner/grant_search.h"

namespace hollowmere::planner {
namespace {

using workshop::chain;
using workshop::Desk;
using workshop::Sketch;

// A ring of switches, each with a device and one lane. The work of a search is counted, so no clock is needed.
class LargeRing : public testing::Test {
 protected:
  static constexpr int kSwitches = 1'500;

  PlantPtr build() {
    Sketch sketch;
    const JitterIndex jitter = sketch.exponential(200);
    for (int i = 0; i < kSwitches; ++i) {
      switches.push_back(sketch.network_switch());
      sketch.link(devices.emplace_back(sketch.device()), switches.back(), 5'000, jitter);
      sketch.link(edges.emplace_back(sketch.edge()), switches.back(), 5'000, jitter);
    }
    for (int i = 0; i < kSwitches; ++i) sketch.link(switches[i], switches[(i + 1) % kSwitches], 5'000, jitter);
    return sketch.plant();
  }

  void fill(int first, int last) {
    for (int i = first; i <= last; ++i) {
      Spec spec = chain(devices[i], devices[i], 9'000, {1'900});
      spec.stages[0].on = {edges[i]};
      desk.admit(spec);
    }
  }

  // Going once round the ring takes about 150,000 for each message.
  void expect_a_cheap_no(const Spec& spec) {
    GrantSearch& search = desk.planner.search();
    search.allow_effort(spec);
    const std::int64_t allowed = search.effort().left();
    EXPECT_EQ(search.find(spec, {}).grant, nullptr);
    EXPECT_LT(allowed - search.effort().left(), 50'000);
  }

  std::vector<NodeIndex> switches;
  std::vector<NodeIndex> devices;
  std::vector<NodeIndex> edges;
  Desk desk{build()};
};

TEST_F(LargeRing, AFullPoolIsACheapNo) {
  fill(0, kSwitches - 1);
  expect_a_cheap_no(chain(devices[0], devices[1], 10'000'000, {200}));
}

TEST_F(LargeRing, RoomBeyondTheDeadlineIsACheapNoAndStillGivesAnOffer) {
  fill(0, 20);
  const Spec spec = chain(devices[10], devices[10], 2'500, {200});
  expect_a_cheap_no(spec);
  const Refusal refusal = desk.refuse(spec);
  EXPECT_EQ(refusal.reason, Reason::no_room);
  EXPECT_GT(refusal.best_deadline_us, 5'000);
}

TEST_F(LargeRing, ASinkThatIsCutOffIsACheapNo) {
  for (const int closed : {700, 710}) desk.planner.set_open(node_part(switches[closed]), false);
  expect_a_cheap_no(chain(devices[0], devices[705], 10'000'000, {200}));
  expect_a_cheap_no(chain(devices[0], devices[705], 10'000'000));
}

TEST_F(LargeRing, ASinkWhoseLinkIsFullIsACheapNo) {
  Spec spec = chain(devices[1], devices[0], 10'000'000);
  spec.bytes = 60'000;
  desk.admit(spec);
  spec.source = devices[kSwitches - 5];
  expect_a_cheap_no(spec);
}

// Seven nodes of one lane, each of which is busy for the first half of the period.
class HalfFullNodes : public testing::Test {
 protected:
  HalfFullNodes() {
    for (const NodeIndex edge : cell.edges) {
      const Hop job{node_resource(edge), {{0, 10, 1}}};
      busy.push_back(std::make_shared<const Grant>(Grant{0, workshop::kTiming.cycle_us, {job}}));
      desk.planner.book(busy.back());
    }
  }

  // The planner renews its allowance before it searches, so one that is whole afterwards has not been used.
  void expect_a_no_without_a_search(const Spec& spec, const GrantPtr& twin = nullptr) {
    GrantSearch& search = desk.planner.search();
    desk.refuse(spec, {.twin = twin, .explain = false});
    const std::int64_t left = search.effort().left();
    search.allow_effort(spec, spec.standby ? 2 : 1);
    EXPECT_EQ(left, search.effort().left());
  }

  workshop::Cell cell{7};
  Desk desk{cell.sketch.plant()};
  std::vector<GrantPtr> busy;
};

TEST_F(HalfFullNodes, AGraphWithMoreJobsThanGapsIsRefusedByCounting) {
  const auto with_views = [&](std::size_t count) {
    Spec spec = chain(cell.camera, cell.plc, 40'000, std::vector<std::int32_t>(count, 600));
    Stage join{.wcet_us = 100};
    for (Stage& view : spec.stages) {
      view.from = {sent_by(cell.camera)};
      join.from.push_back(made_by(join.from.size()));
    }
    spec.stages.push_back(join);
    return spec;
  };
  expect_a_no_without_a_search(with_views(8));
  desk.admit(with_views(7));
}

TEST_F(HalfFullNodes, AStandbyWhoseGapsAllComeTooLateIsRefusedByCounting) {
  Spec spec = chain(cell.camera, cell.plc, 1'400, {600});
  std::tie(spec.id, spec.release_us, spec.standby) = std::tuple("pair", 0, true);
  desk.planner.release(*busy[0]);
  expect_a_no_without_a_search(spec);
  const GrantPtr first = desk.admit(spec, {.alone = true}).front();
  expect_a_no_without_a_search(spec, first);
  desk.planner.release(*busy[1]);
  desk.admit(spec, {.twin = first, .explain = false});
}

}  // namespace
}  // namespace hollowmere::planner
