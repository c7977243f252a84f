#include <gtest/gtest.h>

#include "fixture.h"
#include "replay/measures.h"

namespace hollowmere::lab {
namespace {

constexpr Micros kMs = kMillisecond;

Change on(NodeIndex node, Micros at_ms, State state = State::running, Revision revision = 0) {
  return {at_ms * kMs, revision, state, 10'000, {node_part(node)}};
}

class Report : public testing::Test {
 protected:
  void add(Event event, Recording::Outcome outcome) {
    events_.push_back(std::move(event));
    recording_.outcomes.push_back(std::move(outcome));
  }
  void fault(Event::Op op, NodeIndex node, Micros at_ms) { add({.op = op, .nodes = {node}}, {.done = at_ms * kMs}); }
  void sample(Micros at_ms, const std::vector<Delivery>& chains) {
    Recording::DeliverySample& sample = recording_.samples.emplace_back(Recording::DeliverySample{at_ms * kMs});
    for (const Delivery& chain : chains) sample.chains[chain.id] = chain;
  }
  boost::json::value at(std::string_view pointer) {
    recording_.events = events_;
    return boost::json::value(report(recording_)).at_pointer(pointer);
  }

  std::vector<Event> events_;
  Recording recording_{two_edge_plant()};
};

TEST_F(Report, WaitsCountFromTheScheduledTime) {
  add(put("a"), {.due = 100 * kMs, .done = 130 * kMs, .revision = 1});
  recording_.timelines["a"] = {on(kEdge1, 130, State::admitted, 1), on(kEdge1, 150, State::running, 2)};
  EXPECT_EQ(at("/waits_ms/admitted/max"), 30.0);
  EXPECT_EQ(at("/waits_ms/running/max"), 50.0);
}

TEST_F(Report, ASupersededPutDoesNotBorrowTheNextOnesStart) {
  add(put("a"), {.due = 0, .done = kMs, .revision = 1});
  add(put("a", 200), {.due = 10 * kMs, .done = 11 * kMs, .revision = 2});
  recording_.timelines["a"] = {on(kEdge1, 1, State::admitted, 1), on(kEdge1, 11, State::admitted, 2),
                               on(kEdge1, 15, State::running, 3)};
  EXPECT_EQ(at("/waits_ms/running/count"), 1);
  EXPECT_EQ(at("/waits_ms/running/max"), 5.0);
}

TEST_F(Report, NoAnswerIsNotARefusal) {
  add(put("a"), {.reason = "no_quorum", .unknown = true});
  EXPECT_EQ(at("/changes/unknown"), 1);
  EXPECT_EQ(at("/changes/refused"), 0);
}

TEST_F(Report, EachFaultGetsItsOwnOutage) {
  fault(Event::Op::fail, kEdge1, 1000);
  fault(Event::Op::restore, kEdge1, 3000);
  fault(Event::Op::fail, kEdge2, 6000);
  recording_.timelines["a"] = {on(kEdge1, 0), on(kEdge1, 1050, State::displaced), on(kEdge2, 1300),
                               on(kEdge2, 6050, State::displaced), on(kEdge1, 6070)};
  sample(500, {{"a", 50}});
  sample(5500, {{.id = "a", .on_time = 520, .lost = 30, .longest_gap_cycles = 30}});
  sample(9000, {{.id = "a", .on_time = 862, .lost = 38, .longest_gap_cycles = 30}});
  EXPECT_EQ(at("/faults/0/outage_ms/max"), 300.0);
  EXPECT_EQ(at("/faults/1/outage_ms/max"), 80.0);
  EXPECT_EQ(at("/faults/1/slowest_ms"), 70.0);
  EXPECT_EQ(at("/false_alarms/chains_displaced"), 0);
}

TEST_F(Report, AProgramsEarlierMissesAreNotPartOfTheOutage) {
  fault(Event::Op::fail, kEdge1, 1000);
  recording_.timelines["a"] = {on(kEdge1, 0), on(kEdge1, 1050, State::displaced), on(kEdge2, 1060)};
  Delivery counts{.id = "a", .on_time = 50, .longest_gap_cycles = 12};
  counts.absent = counts.overran = counts.failed = counts.too_large = 3;
  sample(500, {counts});
  counts.on_time += 498;
  counts.lost += 2;
  sample(5500, {counts});
  EXPECT_EQ(at("/faults/0/outage_ms/max"), 20.0);
}

TEST_F(Report, AFalseAlarmOnTheNewPathIsNotPartOfTheOutage) {
  fault(Event::Op::fail, kEdge1, 1000);
  recording_.timelines["a"] = {on(kEdge1, 0), on(kEdge1, 1050, State::displaced), on(kEdge2, 1060),
                               on(kEdge2, 6000, State::displaced), on(kEdge2, 6010)};
  EXPECT_EQ(at("/faults/0/slowest_ms"), 60.0);
  EXPECT_EQ(at("/false_alarms/chains_displaced"), 1);
}

TEST_F(Report, NorIsOneThatMeetsAChainWhichMovedAwayByItselfOrIsMovingAgain) {
  fault(Event::Op::fail, kEdge1, 1000);
  recording_.timelines["moved"] = {on(kEdge1, 0), on(kEdge2, 1020), on(kEdge2, 6000, State::displaced),
                                   on(kEdge2, 6010)};
  recording_.timelines["moving"] = {on(kEdge1, 0),
                                    on(kEdge1, 1050, State::displaced),
                                    on(kEdge2, 1060),
                                    on(kEdge2, 5990, State::admitted),
                                    on(kEdge2, 6000, State::displaced),
                                    on(kEdge2, 6010)};
  EXPECT_EQ(at("/faults/0/slowest_ms"), 60.0);
  EXPECT_EQ(at("/false_alarms/chains_displaced"), 2);
}

TEST_F(Report, AChainThatGivesUpItsNewPlaceCountsForTheFaultButAHealthyOneNever) {
  fault(Event::Op::fail, kEdge1, 1000);
  const auto ousted = [](Micros at_ms, State state) {
    return Change{.at = at_ms * kMs, .state = state, .named = {node_part(kEdge1)}};
  };
  recording_.timelines["repaired"] = {on(kEdge1, 0), on(kEdge1, 1050, State::displaced), on(kEdge2, 1060),
                                      ousted(1900, State::displaced), ousted(2000, State::revoked)};
  recording_.timelines["healthy"] = {on(kEdge2, 0), ousted(1900, State::displaced)};
  EXPECT_EQ(at("/faults/0/slowest_ms"), 1000.0);
  EXPECT_EQ(at("/faults/0/revoked"), 1);
  EXPECT_EQ(at("/false_alarms/chains_displaced"), 1);
  EXPECT_EQ(at("/false_alarms/chains_revoked"), 0);
}

TEST_F(Report, AFaultThatNobodyRepairedIsNotHidden) {
  fault(Event::Op::fail, kEdge1, 1000);
  recording_.timelines["unnoticed"] = {on(kEdge1, 0)};
  recording_.timelines["waiting"] = {on(kEdge1, 0), on(kEdge1, 1050, State::displaced)};
  sample(500, {});
  sample(4000, {{.id = "unnoticed", .on_time = 100, .lost = 300, .longest_gap_cycles = 300}});
  EXPECT_EQ(at("/faults/0/on_path"), 2);
  EXPECT_EQ(at("/faults/0/unresolved"), 1);
  EXPECT_EQ(at("/faults/0/outage_ms/max"), 3000.0);
}

TEST_F(Report, AFaultIsNoExcuseForChainsOffItsPath) {
  fault(Event::Op::fail, kEdge1, 1000);
  recording_.timelines["left"] = {on(kEdge1, 0), on(kEdge2, 500), on(kEdge2, 1050, State::revoked)};
  sample(0, {});
  sample(4000, {{.id = "left", .on_time = 100, .lost = 5, .longest_gap_cycles = 5}});
  EXPECT_EQ(at("/faults/0/on_path"), 0);
  EXPECT_EQ(at("/false_alarms/chains_revoked"), 1);
  EXPECT_EQ(at("/delivery/healthy_paths/chains_that_lost_cycles"), 1);
}

TEST_F(Report, ALongLivedChainIsJudgedByItself) {
  sample(0, {});
  sample(1, {{"good", 1'000'000}, {.id = "short", .on_time = 99, .jitter = 1}, {"other short", 9'000}});
  EXPECT_EQ(at("/delivery/healthy_paths/keeps_99_9"), true);
  recording_.samples.back().chains["bad"] = {.id = "bad", .on_time = 9'989, .jitter = 11};
  EXPECT_EQ(at("/delivery/healthy_paths/keeps_99_9"), false);
}

TEST(Summary, PercentilesAreNearestRanks) {
  std::vector<Micros> durations;
  for (Micros ms = 200; ms > 0; --ms) durations.push_back(ms * kMs);
  EXPECT_EQ(summarize(durations), boost::json::parse(R"({"count": 200, "p50": 100.0, "p99": 198.0, "max": 200.0})"));
  EXPECT_TRUE(summarize({}).at("p99").is_null());
}

}  // namespace
}  // namespace hollowmere::lab
