// Graphs in the agents. The camera and the PLC both send to one stage, and both get its result.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "feed/agent_view.h"
#include "support/known.h"
#include "works.h"

namespace hollowmere::agent {
namespace {

using namespace protocol;
using attachment::Cause;
using testing::Each;
using testing::ElementsAre;

constexpr Micros kMs = kMillisecond;

struct Station {
  std::uint8_t min_inputs = 0;
  Protection protection = Protection::none;
  std::int32_t second_deadline_us = 0;
};

class Graphs : public testing::TestWithParam<bool> {
 protected:
  Graphs() { rig.run(50 * kMs); }

  // Over the second edge node it is the fallback for the first, four periods late.
  [[nodiscard]] Install install(const Station& station, NodeIndex edge) const {
    Spec spec =
        *Way{.deadline_us = 10 * kPeriod, .program = "p", .protection = station.protection, .attached = GetParam()}
             .install(0)
             .holding.spec;
    spec.other_sources = {{kPlc, 500}};
    spec.other_sinks = {{.node = kCam, .deadline_us = station.second_deadline_us}};
    spec.stages[0].min_inputs = station.min_inputs;
    const bool is_fallback = edge == kEdge2;
    Grant grant{0, kPeriod};
    const auto add = [&](ResourceIndex resource, std::int32_t ms, Message message, std::vector<HopIndex> after) {
      const std::int32_t first = 8 * ms + (is_fallback && ms > 0 ? 4 * 80 + 4 : 0);
      grant.hops.push_back({resource, {{first, 1, is_link_resource(resource) ? 1'500 : 1}}});
      grant.wiring.push_back({message, std::move(after)});
    };
    const LinkIndex left = is_fallback ? 3 : 1;
    add(link_resource(0, false), 0, sent_by(kCam), {});
    add(link_resource(5, true), 0, sent_by(kPlc), {});
    add(link_resource(left, false), 1, sent_by(kCam), {0});
    add(link_resource(left + 1, true), 2, sent_by(kPlc), {1});
    add(node_resource(edge), 3, made_by(0), {2, 3});
    add(link_resource(left + 1, false), 4, made_by(0), {4});
    add(link_resource(5, false), 5, made_by(0), {5});
    add(link_resource(left, true), 6, made_by(0), {4});
    add(link_resource(0, true), 7, made_by(0), {7});
    if (is_fallback) {
      grant.covers = {node_part(kEdge1), link_part(1), link_part(2)};
      std::ranges::sort(grant.covers);
    }
    grant.kept_at = is_fallback ? 2 : 0;
    bind_to_chain(grant, spec);
    HoldingView holding{is_fallback ? 2U : 1U, 1, std::make_shared<Spec>(spec), std::make_shared<Grant>(grant)};
    holding.twin = is_fallback ? 1 : 0;
    return {holding, feed::path_of(rig.plant(), grant), rig.plant_time()};
  }

  void admit(const Station& station) {
    const Install grant = install(station, kEdge1);
    rig.send(grant);
    if (station.protection != Protection::none) rig.send(install(station, kEdge2));
    rig.run(300 * kMs);
    ASSERT_FALSE(rig.started.empty());
    for (const auto& [id, one] : rig.grants) rig.send(Update{id, Phase::active, rig.started.back().first_release_us});
    Duty duty = Way{}.duty(rig.plant_time() / kPeriod * kPeriod + kPeriod).duty;
    duty.sinks.resize(1);
    set_deadlines(duty, *grant.holding.spec);
    for (const Duty& one : duties_of(duty)) rig.send(BeginDuty{"c", one, GetParam()});
    rig.run(200 * kMs);
  }

  void silence(NodeIndex near, Fault fault, Micros duration) {
    rig.fault(near, fault);
    rig.run(duration);
    fault.kind = Fault::Kind::restore;
    rig.fault(near, fault);
    rig.run(500 * kMs);
  }

  // Of the PLC, and of the camera.
  std::vector<Delivery> sinks() {
    std::vector<Delivery> rows;
    for (const NodeIndex node : {kPlc, kCam}) rows.push_back(rig.at(node).agent->tallies(rig.now()).at(0));
    return by_chain(rows, [](std::string_view) { return SpecPtr(); }).at(0).sinks.value;
  }
  std::vector<int> misses() {
    std::vector<int> counts;
    for (const Delivery& sink : sinks()) {
      EXPECT_GT(sink.cycles(), 40);
      counts.push_back(static_cast<int>(sink.cycles() - sink.on_time));
    }
    return counts;
  }

  static auto about(int count) { return testing::AllOf(testing::Ge(count - 3), testing::Le(count + 3)); }

  Rig rig{false, 1, {}, 1};  // one lane
  Carriers carriers{rig};
};
INSTANTIATE_TEST_SUITE_P(Attached, Graphs, testing::Bool());

TEST_P(Graphs, EachSinkCountsByItsOwnDeadline) {
  // Real frames go early, and simulated ones reach the second sink after 7 ms.
  admit({.second_deadline_us = GetParam() ? 300 : 6'500});
  rig.run(kSecond);
  EXPECT_EQ(misses()[0], 0);
  EXPECT_EQ(sinks()[1].on_time, 0);
}

TEST_P(Graphs, ASourceStartsOnlyWhenEachOfItsBranchesIsReady) {
  rig.fault(kEdge1, {.links = {"l2"}});
  rig.send(install({.min_inputs = 1}, kEdge1));
  rig.run(500 * kMs);
  EXPECT_TRUE(rig.started.empty());
  rig.fault(kEdge1, {Fault::Kind::restore, {}, {"l2"}});
  rig.run(300 * kMs);
  EXPECT_EQ(rig.started.size(), 2 * 3);  // each source tells each controller
}

TEST_P(Graphs, ASinkThatNoGrantReachesCountsWhatWasDueBeforeItHeardOfItsDutyButOnlyOnce) {
  rig.run(kSecond);
  BeginDuty late = Way{}.duty(rig.plant_time() - 50 * kPeriod);
  late.duty.index = 1;
  late.attached = true;
  const EndDuty end{"c", 1, rig.plant_time()};
  for (int repeat = 0; repeat < 2; ++repeat) {
    rig.send(late);
    rig.send(end);
    rig.run(3 * kSecond);
    EXPECT_EQ(rig.delivery(row_id("c", 1, kPlc, sink_key_of(rig.plant().nodes()[kPlc]))).lost, 50);
  }
}

TEST(AttachedGraph, ASinkThatTheGrantIsWithoutHearsOfEachFrameOfATrial) {
  Works works;
  Install install = changed(attached().install(works.rig.plant_time()), [](Grant& grant, Spec& spec) {
    spec.other_sinks = {{.node = kCam}};
    grant.without = {kCam};
    for (const WalkedHop& hop : walk(spec, Grant(grant)))
      grant.wiring.push_back({hop.message, hop.index == 0 ? std::vector<HopIndex>() : std::vector{hop.index - 1}});
  });
  install.holding.is_candidate = true;
  install.holding.from_us = (works.rig.plant_time() / kPeriod + 10) * kPeriod;
  works.rig.send(install);
  works.rig.run(600 * kMs);
  EXPECT_NEAR(std::ranges::count(works.carriers.heard, Cause::no_grant, &Carriers::Heard::cause), 50, 3);
}

// As around a change from one to the other, while both release.
TEST_P(Graphs, ALineOfTheSameChainSharesItsSlots) {
  admit({});
  const Install graph = install({}, kEdge1);
  Install line =
      Way{.id = 3, .generation = 2, .deadline_us = 10 * kPeriod, .program = "p", .attached = GetParam()}.install(
          rig.plant_time());
  Grant grant{0, kPeriod};
  for (const std::size_t hop : {0, 2, 4, 5, 6}) grant.hops.push_back(graph.holding.grant->hops[hop]);
  bind_to_chain(grant, *line.holding.spec);
  line.holding.grant = std::make_shared<Grant>(grant);
  line.path = feed::path_of(rig.plant(), grant);
  rig.send(line);
  rig.run(300 * kMs);
  ASSERT_EQ(rig.started.back().grant, 3);
  const BeginDuty duty = Way{.generation = 2, .deadline_us = 10 * kPeriod, .attached = GetParam()}.duty(
      rig.plant_time() / kPeriod * kPeriod + kPeriod);
  rig.send(duty);
  rig.run(kSecond);
  const Delivery delivery = rig.delivery();
  EXPECT_GT(delivery.on_time, 40);
  EXPECT_EQ(delivery.cycles(), delivery.on_time);
  if (GetParam()) return;  // a real camera has one turn in a period, which the line takes
  EXPECT_EQ(rig.at(kCam).agent->tallies(rig.now()).at(0).no_grant, 0);
}

TEST_P(Graphs, AJoinNeedsAllOfItsInputs) {
  admit({});
  silence(kCam, {.nodes = {"cam"}}, 30 * kPeriod);
  EXPECT_THAT(misses(), Each(about(30)));
}

class RealJoins : public Graphs {
 protected:
  // What the sinks hear while the two cameras answer so, and whether the stage is called.
  std::pair<Cause, bool> with_cameras(Cause first, Cause second) {
    carriers.answer = [=](const Carriers::Called& call) {
      return Carriers::Answer{0, call.program.node == "cam"   ? first
                                 : call.program.node == "plc" ? second
                                                              : Cause::none};
    };
    rig.run(5 * kPeriod);
    carriers.calls.clear();
    rig.run(5 * kPeriod);
    return {carriers.heard.back().cause,
            std::ranges::any_of(carriers.calls, [](const auto& call) { return call.program.name == "p"; })};
  }
};
INSTANTIATE_TEST_SUITE_P(Attached, RealJoins, testing::Values(true));

TEST_P(RealJoins, ASkippedInputIsNotOneOfThoseThatItNeeds) {
  admit({});
  EXPECT_EQ(with_cameras(Cause::none, Cause::nothing), std::pair(Cause::nothing, false));
  EXPECT_EQ(with_cameras(Cause::nothing, Cause::none), std::pair(Cause::nothing, false));
  rig.run(kSecond);
  EXPECT_THAT(misses(), Each(0));
}

TEST_P(RealJoins, ASkippedInputHidesNoFailureOfAnother) {
  admit({.min_inputs = 1});
  EXPECT_EQ(with_cameras(Cause::none, Cause::nothing), std::pair(Cause::none, true));
  EXPECT_EQ(with_cameras(Cause::absent, Cause::nothing), std::pair(Cause::nothing, false));
  EXPECT_EQ(with_cameras(Cause::failed, Cause::nothing), std::pair(Cause::failed, false));
  EXPECT_EQ(carriers.heard.back().stage, 0);
}

// As while a graph is repaired around a part that fails.
TEST_P(RealJoins, AJoinThatTwoGrantsShareRunsOnTheInputsThatHaveComeOnEither) {
  admit({.min_inputs = 1});
  Install repair = install({.min_inputs = 1}, kEdge1);
  Grant grant = *repair.holding.grant;
  ++grant.hops[3].runs[0].first;
  repair.holding.grant = std::make_shared<Grant>(grant);
  repair.holding.id = 3;
  rig.send(repair);
  carriers.delays = [](const Carriers::Sent& parcel) {
    const Frame& frame = parcel.head.label.frame;
    return frame.grant == 1 && frame.hop == 4 ? std::vector<Micros>() : std::vector<Micros>{0};
  };
  rig.run(20 * kPeriod);
  carriers.calls.clear();
  rig.run(20 * kPeriod);
  std::erase_if(carriers.calls, [](const Carriers::Called& call) { return call.program.name != "p"; });
  EXPECT_EQ(carriers.calls.size(), 20);
  EXPECT_THAT(carriers.calls, Each(testing::Field(&Carriers::Called::inputs, Each(Cause::none))));
}

TEST_P(RealJoins, AGrantThatLacksAnInputDoesNotStartOnTheResultsThatItShares) {
  admit({.min_inputs = 1});
  Install move = install({.min_inputs = 1}, kEdge1);
  Grant grant = *move.holding.grant;
  ++grant.hops[3].runs[0].first;
  move.holding.grant = std::make_shared<Grant>(grant);
  move.holding.id = 3;
  const auto delays = std::exchange(carriers.delays, [](const Carriers::Sent& parcel) {
    const Frame& frame = parcel.head.label.frame;
    return frame.grant == 3 && frame.hop == 4 ? std::vector<Micros>() : std::vector<Micros>{0};
  });
  rig.send(move);
  rig.run(100);
  // Its branch ends at the join, so it would report whatever the sinks get.
  rig.fault(kPlc, {Fault::Kind::cut});
  rig.run(kSecond);
  EXPECT_EQ(std::ranges::count(rig.started, 3, &Started::grant), 0);
  carriers.delays = delays;
  rig.run(kSecond);
  EXPECT_GT(std::ranges::count(rig.started, 3, &Started::grant), 0);
}

// As while a graph that has done without a camera gets that back.
class TornAndWhole : public RealJoins {
 protected:
  // Leaves the join's calls of the last periods. The whole grant has its join so much later.
  void run_both(std::int32_t later_slots) {
    Install torn = install({.min_inputs = 1}, kEdge1);
    Grant grant{0, kPeriod};
    for (const HopIndex hop : {0, 2, 4, 7, 8}) {
      const auto before = static_cast<HopIndex>(grant.hops.size() - 1);
      grant.wiring.push_back(
          {torn.holding.grant->wiring[hop].message, hop == 0 ? std::vector<HopIndex>() : std::vector{before}});
      grant.hops.push_back(torn.holding.grant->hops[hop]);
    }
    grant.without = {kPlc};
    bind_to_chain(grant, *torn.holding.spec);
    torn.holding.phase = Phase::active;
    torn.holding.grant = std::make_shared<Grant>(grant);
    torn.path = feed::path_of(rig.plant(), grant);
    rig.send(torn);
    rig.run(10 * kPeriod);
    Install whole = install({.min_inputs = 1}, kEdge1);
    whole.holding.id = 3;
    whole = changed(whole, [&](Grant& own, Spec&) { own.hops[4].runs[0].first += later_slots; });
    rig.send(whole);
    rig.run(20 * kPeriod);
    carriers.calls.clear();
    rig.run(20 * kPeriod);
    std::erase_if(carriers.calls, [](const Carriers::Called& call) { return call.program.name != "p"; });
    ASSERT_EQ(carriers.calls.size(), 20);
  }
};
INSTANTIATE_TEST_SUITE_P(Attached, TornAndWhole, testing::Values(true));

TEST_P(TornAndWhole, AJoinThatTwoGrantsShareRunsOnTheInputsOfTheWholeOne) {
  run_both(0);
  EXPECT_THAT(carriers.calls,
              testing::Each(testing::Field(&Carriers::Called::inputs, testing::Each(attachment::Cause::none))));
}

TEST_P(TornAndWhole, N276AlsoIfTheTornOneHasEarlierSlots) {
  run_both(2);
  const auto is_whole = [](const Carriers::Called& call) {
    return std::ranges::count(call.inputs, attachment::Cause::none) == 2;
  };
  expected_failure("N276", std::ranges::all_of(carriers.calls, is_whole));
}

// The sink's agent has heard of no instant, so it expects nothing.
TEST_P(Graphs, AJoinThatLacksAnInputTellsTheSinkOfTheFramesThatCame) {
  rig.fault(kCam, {.nodes = {"cam"}});
  Install grant = install({}, kEdge1);
  grant.holding.phase = Phase::active;
  rig.send(grant);
  rig.run(50 * kPeriod);
  EXPECT_THAT(std::ranges::count(carriers.heard, Cause::lost, &Carriers::Heard::cause), about(GetParam() ? 49 : 0));
}

TEST_P(Graphs, ALostCameraOrDisplayStopsNothingThatCanSpareIt) {
  admit({.min_inputs = 1});
  silence(kCam, {.nodes = {"cam"}}, 30 * kPeriod);
  EXPECT_THAT(misses(), ElementsAre(0, about(30)));
  std::map<std::vector<Cause>, int> turns;
  for (const Carriers::Called& call : carriers.calls) turns[call.inputs] += call.program.name == "p" ? 1 : 0;
  if (!GetParam()) return;
  EXPECT_THAT((turns[{Cause::lost, Cause::none}]), about(30));
  EXPECT_GT((turns[{Cause::none, Cause::none}]), 80);
}

TEST_P(Graphs, AStageThatIsTooSlowForOneBranchOnlyHasFailedToo) {
  admit({.protection = Protection::edge});
  carriers.answer = [](const Carriers::Called& call) {
    return Carriers::Answer{call.program.node == "edge1" ? 2 * kMs : 0};
  };
  rig.run(kSecond);
  EXPECT_THAT(misses(), ElementsAre(testing::Le(3), 0));
}

TEST_P(Graphs, AFallbackTakesTheFramesThatTwoNodesHaveKept) {
  admit({.protection = Protection::edge});
  silence(kEdge1, {.nodes = {"edge1"}}, kSecond);
  EXPECT_THAT(misses(), Each(0));
}

TEST_P(Graphs, AFallbackAroundADeadNodeComesBeforeOneAroundItsLinkOnly) {
  admit({.protection = Protection::edge});
  Way way{.id = 3, .generation = 3, .chain = "d", .release_us = 250, .deadline_us = 10 * kPeriod, .priority = 9};
  way.protection = Protection::edge;
  rig.admit(way);
  std::tie(way.id, way.edge) = std::pair(4, kEdge2);
  Install rival = changed(way.install(rig.plant_time()), [](Grant& grant, Spec& /*spec*/) {
    for (Hop& hop : std::span(grant.hops).subspan(1)) hop.runs.front().first += 4 * 80 + 2;
    grant.covers = {link_part(1)};
    grant.kept_at = 1;
  });
  rival.holding.twin = 3;
  rig.send(rival);
  rig.run(100 * kMs);
  silence(kEdge1, {.nodes = {"edge1"}}, kSecond);
  EXPECT_THAT(misses(), Each(0));
}

}  // namespace
}  // namespace hollowmere::agent
