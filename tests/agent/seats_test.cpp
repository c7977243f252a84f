// Seats in a batch, for simulated and real frames. Each edge node has two lanes.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/seats.h"
#include "works.h"

namespace hollowmere::agent {
namespace {

using namespace protocol;
using testing::Each;
using testing::ElementsAre;

constexpr std::int32_t kBatchStart = 30;

class Seats : public testing::TestWithParam<bool> {
 protected:
  Seats() { rig.run(50 * kMillisecond); }

  // Batches of one to three frames take 4, 6 and 8 slots. With `plain`, it has those slots of a lane to itself.
  Install install(const Way& way, std::optional<hollowmere::Run> plain = {}) {
    return changed(way.install(rig.plant_time()), [&](Grant& grant, Spec& spec) {
      const auto offset = static_cast<std::int32_t>(way.generation);
      for (const int hop : {0, 1, 3, 4})
        grant.hops[hop].runs.front().first = std::array{0, 12, 0, 45, 60}[hop] + offset;
      spec.stages[0].wcet_us = 125 * (plain ? plain->count : 4);
      grant.hops[2].runs = {plain.value_or(hollowmere::Run{kBatchStart, 8, 1})};
      if (plain) return;
      spec.stages[0].batch_us = {500, 750, 1'000};
      grant.hops[2].seats = 3;
      bind_seats(grant, spec, rig.plant());
    });
  }
  Way next(NodeIndex edge) {
    ways.push_back({.id = ways.size() + 1,
                    .generation = ways.size() + 1,
                    .edge = edge,
                    .chain = "c" + std::to_string(ways.size()),
                    .deadline_us = 10 * kPeriod,
                    .program = "p",
                    .priority = 9 - static_cast<std::int32_t>(ways.size()),
                    .attached = GetParam()});
    return ways.back();
  }
  void admit(const Way& way, const Install& grant) {
    rig.send(grant);
    rig.run(150 * kMillisecond);
    rig.send(Update{way.id, Phase::active, rig.plant_time()});
    rig.send(way.duty(rig.plant_time() / kPeriod * kPeriod + kPeriod));
  }
  void seat(int chains, NodeIndex edge) {
    for (int count = 0; count < chains; ++count) {
      const Way way = next(edge);
      admit(way, install(way));
    }
  }
  void occupy(hollowmere::Run run, NodeIndex edge) {
    const Way way = next(edge);
    admit(way, install(way, run));
  }
  // A seat on the first edge node, and so many periods later one on the second if that fails.
  void protect(std::initializer_list<int> periods = {4}) {
    Way way = next(kEdge1);
    way.protection = Protection::edge;
    admit(way, install(way));
    const GrantId twin = way.id;
    way.edge = kEdge2;
    for (const int late : periods) {
      way.id += 100;
      Install fallback = changed(install(way), [&](Grant& grant, Spec&) {
        for (Hop& hop : std::span(grant.hops).subspan(1)) hop.runs.front().first += late * 80;
        grant.hops.back().runs.front().first += 6 + late;
        for (const int hop : {1, 3}) grant.hops[hop].runs.front().first -= late - 4;
        grant.covers = {node_part(kEdge1)};
        grant.kept_at = 1;
      });
      fallback.holding.twin = twin;
      rig.send(fallback);
    }
  }
  // For each chain, whether it misses more than a few cycles in the next second.
  std::vector<bool> suffering() {
    rig.run(kSecond);
    std::vector<bool> all;
    for (const Way& way : ways) {
      const Delivery counted = rig.delivery(way.chain);
      EXPECT_GT(counted.cycles(), 60);
      all.push_back(counted.cycles() - counted.on_time > 1);
    }
    return all;
  }

  Rig rig;
  Carriers carriers{rig};
  std::vector<Way> ways;
};
INSTANTIATE_TEST_SUITE_P(Attached, Seats, testing::Bool());

TEST_P(Seats, FramesFillOneBatchAfterAnotherAndNoMoreThanTheLanesHold) {
  if (GetParam()) keep_booked_times(rig);
  seat(6, kEdge1);
  EXPECT_THAT(suffering(), Each(false));
  seat(1, kEdge1);
  EXPECT_THAT(suffering(), testing::Contains(true));
}

TEST_P(Seats, ABatchTakesItsLaneOnlyForAsLongAsItsFramesNeed) {
  if (GetParam()) keep_booked_times(rig);
  seat(5, kEdge1);
  occupy({kBatchStart + 6, 2, 1}, kEdge1);
  EXPECT_THAT(suffering(), Each(false));
  seat(1, kEdge1);
  EXPECT_THAT(suffering(), testing::Contains(true));
}

TEST_P(Seats, ABatchThatIsALittleLateDoesNotHurryTheTurnThatIsBookedAfterIt) {
  carriers.answer = [](const Carriers::Called& call) { return Carriers::Answer{call.chain == "c0" ? 700 : 100}; };
  seat(1, kEdge1);
  occupy({kBatchStart + 4, 1, 1}, kEdge1);
  carriers.set_processes(kEdge1, {attachment::Role::stage, "edge1", "p"}, 1);
  carriers.calls.clear();
  EXPECT_THAT(suffering(), Each(false));
  for (const Carriers::Called& call : carriers.calls) ASSERT_GT(call.allowed_us, 8 * 125);
}

TEST_P(Seats, ASecondGrantOfAChainBringsNoSecondFrame) {
  seat(6, kEdge1);
  Way copy = ways.back();
  copy.id = 50;
  rig.send(install(copy));
  rig.run(200 * kMillisecond);
  rig.send(Remove{ways.back().id, rig.plant_time()});
  EXPECT_THAT(suffering(), Each(false));
}

TEST_P(Seats, FallbacksTakeTheFreeSeatsByPriorityAndHarmNoGrant) {
  if (GetParam()) keep_booked_times(rig);
  for (int count = 0; count < 3; ++count) protect();
  seat(3, kEdge2);
  occupy({kBatchStart + 6, 2, 1}, kEdge2);
  rig.fault(kEdge1, {.nodes = {"edge1"}});
  EXPECT_THAT(suffering(), ElementsAre(false, false, true, false, false, false, false));
}

TEST_P(Seats, TwoFallbacksOfAChainThatBringDifferentInstancesToABatchNeedTwoSeats) {
  protect({4, 5});
  seat(5, kEdge2);
  rig.fault(kEdge1, {.nodes = {"edge1"}});
  EXPECT_THAT(suffering(), Each(false));
}

using RealSeats = Seats;
INSTANTIATE_TEST_SUITE_P(Attached, RealSeats, testing::Values(true));

TEST_P(RealSeats, ATurnWhoseProcessDiesIsABadOne) {
  seat(1, kEdge1);
  carriers.answer = [](const Carriers::Called& call) {
    const bool dies = call.program.role == attachment::Role::stage;
    return Carriers::Answer{100, dies ? attachment::Cause::absent : attachment::Cause::none, dies};
  };
  carriers.reported.turns.clear();
  rig.run(2 * kPeriod);
  EXPECT_THAT(carriers.reported.turns,
              testing::Contains(testing::Field(&carrier::TurnEnd::kind, carrier::TurnEnd::bad)));
}

TEST_P(RealSeats, TheChainWhoseFramesKillABatchIsFoundAndLeftOut) {
  seat(3, kEdge1);
  std::optional<std::string> culprit;  // the first of its batch, so that the script knows the fate of the others
  Micros fatal_at_us = 0;
  carriers.answer = [&](const Carriers::Called& call) {
    if (call.program.role != attachment::Role::stage) return Carriers::Answer{};
    culprit = culprit.value_or(call.chain);
    if (call.chain == culprit) fatal_at_us = call.at_us;
    return call.at_us == fatal_at_us ? Carriers::Answer{100, attachment::Cause::absent, true} : Carriers::Answer{};
  };
  rig.run(kSecond);
  for (const Way& way : ways) {
    const Delivery counted = rig.delivery(way.chain);
    // Two deaths, the culprit's own try, and a period in which the other chain is tried.
    EXPECT_EQ(counted.cycles() - counted.on_time > 4, way.chain == culprit) << way.chain;
  }
}

}  // namespace
}  // namespace hollowmere::agent
