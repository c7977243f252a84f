#include <gmock/gmock.h>

#include <array>
#include <cmath>
#include <set>

#include "analysis/audit.h"
#include "model/protection.h"
#include "model/remnant.h"
#include "planner/desk.h"
#include "planner/random_graph.h"
#include "simulator/simulate.h"

namespace hollowmere::workshop {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Timing kRoomy{.cycle_us = 10'000, .slot_us = 100, .hyperperiod_us = 10'000, .jitter_independent = true};

// Cameras and sinks on one switch, and edge nodes on another.
struct Station {
  explicit Station(int edge_count = 3, double p99_us = 0) : sketch(kRoomy) {
    const JitterIndex jitter = p99_us > 0 ? sketch.exponential(p99_us) : kNoJitter;
    trunk = sketch.link(cell, hub, 10'000, jitter);
    for (int i = 0; i < 3; ++i) {
      sketch.link(cameras.emplace_back(sketch.device()), cell, 10'000, jitter);
      sketch.link(sinks.emplace_back(sketch.device()), cell, 10'000, jitter);
    }
    for (int i = 0; i < edge_count; ++i) sketch.link(edges.emplace_back(sketch.edge(1)), hub, 10'000, jitter);
  }

  // A view of each camera, a verdict that can spare one, and three sinks for that.
  [[nodiscard]] Spec spec(std::int32_t deadline_us = 40'000) const {
    Spec spec = chain(cameras[0], sinks[0], deadline_us, {}, kRoomy.cycle_us);
    spec.id = "strip";
    Stage fuse{.wcet_us = 200, .out_bytes = 64, .min_inputs = 2};
    for (const NodeIndex camera : cameras) {
      if (camera != spec.source) spec.other_sources.push_back({camera, 100});
      fuse.from.push_back(made_by(spec.stages.size()));
      spec.stages.push_back({.wcet_us = 4'000, .out_bytes = 100, .from = {sent_by(camera)}});
    }
    spec.stages.push_back(fuse);
    spec.other_sinks = {{sinks[1]}, {sinks[2], Message::none, 2 * deadline_us}};
    return spec;
  }

  Sketch sketch;
  NodeIndex cell = sketch.network_switch();
  NodeIndex hub = sketch.network_switch();
  LinkIndex trunk = 0;
  std::vector<NodeIndex> cameras;
  std::vector<NodeIndex> sinks;
  std::vector<NodeIndex> edges;
};

TEST(Graphs, ASecondGrantForRealCamerasHasThePhaseOfTheFirst) {
  const Station station;
  Spec spec = station.spec();
  spec.attached = true;
  planner::Planner planner(station.sketch.plant());
  const auto grant_with = [&](const planner::PlanOptions& options) {
    return std::get<std::vector<GrantPtr>>(planner.plan(spec, options)).front();
  };
  planner.book(grant_with({.release_us = 3'700}));
  EXPECT_EQ(grant_with({})->release_us, 3'700);
  EXPECT_EQ(grant_with({.replaces = grant_with({})})->release_us, 3'700);
  EXPECT_NE(grant_with({.is_out = true})->release_us, 3'700);
  EXPECT_NE(grant_with({.is_new_spec = true})->release_us, 3'700);
}

ChainPtr chain_with(const Spec& spec, const std::vector<GrantPtr>& grants) {
  Chain chain{{.spec = std::make_shared<const Spec>(spec), .state = State::running}};
  for (const GrantPtr& grant : grants)
    chain.grants.push_back({.spec = chain.spec, .grant = grant, .phase = Phase::active});
  return std::make_shared<const Chain>(std::move(chain));
}

TEST(Graph, AMessageCrossesALinkOnceForAllWhoNeedIt) {
  const Station station(3, 300);
  Desk desk(station.sketch.plant());
  const GrantPtr grant = desk.admit(station.spec()).front();
  std::set<std::pair<ResourceIndex, Message>> passed;
  for (const WalkedHop& hop : walk(*desk.plant, *grant)) EXPECT_TRUE(passed.emplace(hop.resource, hop.message).second);
  EXPECT_EQ(jobs_of(*grant).size(), 4);
  EXPECT_EQ(std::ranges::count(grant->hops, link_resource(station.trunk, true), &Hop::resource), 1);
}

TEST(Graph, AJoinOfDistantCamerasRunsWhereBothReachItInTime) {
  Sketch sketch(kRoomy);
  std::vector<NodeIndex> row{sketch.network_switch()};
  while (row.size() < 30) {
    const NodeIndex before = row.back();
    sketch.link(before, row.emplace_back(sketch.network_switch()), 10'000, kNoJitter, 400);
  }
  const auto on = [&](NodeIndex node, NodeIndex hub) { return sketch.link(node, hub, 10'000, kNoJitter, 400), node; };
  for (const NodeIndex hub : row) on(sketch.edge(), hub);
  Spec spec = chain(on(sketch.device(), row.front()), on(sketch.device(), row.back()), 22'000, {500}, kRoomy.cycle_us);
  spec.other_sources = {{on(sketch.device(), row.back()), 100}};
  EXPECT_EQ(Desk(sketch.plant()).admit(spec).size(), 1);
}

TEST(Graph, ARefusalNamesThePathAndTheSinksOwnDeadline) {
  const Station station;
  Desk desk(station.sketch.plant());
  Spec spec = station.spec();
  spec.other_sinks[1].deadline_us = 3'000;
  const Refusal refusal = desk.refuse(spec);
  EXPECT_EQ(refusal.reason, Reason::impossible);
  EXPECT_EQ(refusal.field, "sinks[2].deadline_us");
  EXPECT_THAT(refusal.message, HasSubstr("to " + desk.plant->nodes()[station.sinks[2]].id));
}

TEST(Graph, WhosePathsFitOnlyOneAtATimeIsImpossibleOnAnEmptyPlant) {
  const Station station(1);
  EXPECT_EQ(Desk(station.sketch.plant()).refuse(station.spec()).reason, Reason::impossible);
}

TEST(Graph, IsRefusedForRoomWhenOthersHaveTakenIt) {
  const Station station(2);
  Desk desk(station.sketch.plant());
  Spec spec = station.spec();
  desk.admit(spec);
  spec.id = "second";
  EXPECT_EQ(desk.refuse(spec).reason, Reason::no_room);
}

TEST(Graph, GoesWithoutADeadSinkAndCameraInItsOwnSlotsAndTakesThemBack) {
  const Station station;
  Desk desk(station.sketch.plant());
  const Spec spec = station.spec();
  const GrantPtr whole = desk.admit(spec).front();
  const std::vector lost{station.sinks[0], station.cameras[1]};
  for (const NodeIndex node : lost) desk.planner.set_open(node_part(node), false);
  EXPECT_EQ(desk.refuse(spec).reason, Reason::path_unhealthy);

  const GrantPtr rest = desk.admit(spec, {.may_lack = lost, .mends = whole}).front();
  EXPECT_EQ(rest->without, lost);
  for (const WalkedHop& hop : walk(spec, *rest)) EXPECT_TRUE(has_hop(*whole, *hop.hop, hop.message));
  desk.release(*whole);
  desk.refuse(spec, {.may_lack = lost, .mends = rest, .must_gain = true});

  for (const NodeIndex node : lost) desk.planner.set_open(node_part(node), true);
  const GrantPtr again = desk.admit(spec, {.may_lack = lost, .mends = rest, .must_gain = true}).front();
  EXPECT_THAT(again->without, IsEmpty());
  EXPECT_EQ(again->release_us, whole->release_us);
}

TEST(Graph, TakesASinkBackInAnotherPhaseIfItsOwnHasNoRoom) {
  const Station station(1);
  Desk desk(station.sketch.plant());
  Spec rival = chain(station.cameras[1], station.sinks[2], 7'000, {6'000}, kRoomy.cycle_us);
  rival.release_us = 0;
  desk.admit(rival);
  Spec spec = chain(station.cameras[0], station.sinks[0], 3'000, {2'000}, kRoomy.cycle_us);
  spec.id = "strip";
  spec.other_sinks = {{station.sinks[1], sent_by(spec.source)}};
  planner::PlanOptions options{.release_us = 0, .may_lack = {spec.sink}, .explain = false};
  options.mends = desk.admit(spec, options).front();
  ASSERT_THAT(options.mends->without, ElementsAre(spec.sink));
  options.must_gain = true;
  EXPECT_THAT(desk.admit(spec, options).front()->without, IsEmpty());
}

TEST(Graph, ANodeThatIsLeftOutAsASinkIsStillHeardAsASource) {
  const Station station(4);
  Desk desk(station.sketch.plant());
  Spec spec = station.spec();
  spec.protection = Protection::edge;
  spec.other_sinks = {{station.cameras[1], made_by(0)}};
  desk.planner.set_open(node_part(station.cameras[0]), false);
  const Ends ends = ends_of(spec);
  for (const GrantPtr& grant : desk.admit(spec, {.may_lack = {ends.begin(), ends.end()}})) {
    EXPECT_THAT(grant->without, ElementsAre(station.cameras[0], station.cameras[1]));
    EXPECT_EQ(jobs_of(*grant).size(), 3);
  }
}

// One stage can run only on a node that is closed, and the other anywhere.
Spec half_stranded(const Station& station, Desk& desk) {
  Spec spec = chain(station.cameras[0], station.sinks[0], 40'000, {500, 500}, kRoomy.cycle_us);
  spec.stages[0].on = {station.edges[0]};
  spec.stages[1].from = {sent_by(spec.source)};
  desk.planner.set_open(node_part(station.edges[0]), false);
  return spec;
}

TEST(Graph, GoesWithoutASinkThatIsAlsoItsOnlyCamera) {
  const Station station;
  Desk desk(station.sketch.plant());
  Spec spec = half_stranded(station, desk);
  spec.other_sinks = {{spec.source, made_by(0)}};
  EXPECT_THAT(desk.admit(spec, {.may_lack = {spec.source, spec.sink}}).front()->without, ElementsAre(spec.source));
}

TEST(Graph, GoesWithoutAJoinThatLacksAnInputAndBothItsSinks) {
  const Station station;
  Desk desk(station.sketch.plant());
  Spec spec = half_stranded(station, desk);
  // The join gets its place with the longer path.
  spec.stages.push_back({.wcet_us = 500, .out_bytes = 64, .from = {made_by(1)}});
  spec.stages.push_back({.wcet_us = 500, .out_bytes = 64, .from = {made_by(0), made_by(2)}});
  spec.sink_from = made_by(1);
  spec.other_sinks = {{station.sinks[1], made_by(3)}, {station.sinks[2], made_by(3)}};
  desk.refuse(spec, {.may_lack = {station.sinks[1]}});
  const Ends ends = ends_of(spec);
  EXPECT_THAT(desk.admit(spec, {.may_lack = {ends.begin(), ends.end()}}).front()->without,
              ElementsAre(station.sinks[1], station.sinks[2]));
}

TEST(Graph, CannotGoWithoutMoreCamerasThanItsJoinCanSpare) {
  const Station station;
  const Spec spec = station.spec();
  EXPECT_EQ(remnant_of(spec, std::span(station.cameras).first(1)).sinks.size(), 3);
  EXPECT_THAT(remnant_of(spec, std::span(station.cameras).first(2)).sinks, IsEmpty());
}

TEST(Graph, ProtectedSurvivesEachEdgeNodeWithinItsGap) {
  const Station station(4);
  Desk desk(station.sketch.plant());
  Spec spec = station.spec();
  spec.protection = Protection::edge;
  const std::vector<GrantPtr> grants = desk.admit(spec);
  const std::vector chains{chain_with(spec, grants)};
  EXPECT_THAT(analysis::audit(*desk.plant, chains).faults, IsEmpty());
  std::vector<const Grant*> all(grants.size());
  std::ranges::transform(grants, all.begin(), &GrantPtr::get);
  const Micros gap_us = exposure_of(*desk.plant, spec, all).gap_us;
  for (const NodeIndex edge : station.edges) {
    const simulator::Settings settings{.cycles = 300, .failure = {{node_part(edge), 1'003'000, 10'000}}};
    const std::vector<Delivery> seen = simulator::simulate(*desk.plant, chains, settings);
    ASSERT_EQ(seen.front().sinks.value.size(), 3);
    for (const Delivery& sink : seen.front().sinks.value)
      EXPECT_LE((sink.cycles() - sink.on_time) * spec.period_us, gap_us);
  }
}

TEST(Graph, AFallbackKeepsItsFramesWhereTheNoticeOfTheFailurePasses) {
  Sketch sketch(kRoomy);
  const NodeIndex near = sketch.network_switch();
  const NodeIndex far = sketch.network_switch();
  const auto on = [&](NodeIndex node, NodeIndex hub) { return sketch.link(node, hub, 10'000), node; };
  on(far, near);
  on(sketch.edge(), near);
  on(sketch.edge(), far);
  Spec spec = chain(on(sketch.device(), near), on(sketch.device(), near), 30'000, {500}, kRoomy.cycle_us);
  // The camera's frames go to the spare's switch in any case, for a recorder.
  spec.other_sinks = {{on(sketch.device(), far), sent_by(spec.source)}};
  spec.protection = Protection::edge;
  Desk desk(sketch.plant());
  const GrantPtr fallback = desk.admit(spec).back();
  ASSERT_TRUE(fallback->is_fallback());
  for (const Hop& shared : std::span(fallback->hops).first(fallback->kept_at))
    EXPECT_EQ(desk.plant->to(shared.resource), near);
}

// The way around the switch needs both cameras' frames, and only one of them hears that its own cable has failed.
TEST(Graph, ACamerasCableHasAFallbackThatNeedsNoOtherCameraToSwitch) {
  Sketch sketch(kRoomy);
  const NodeIndex hub = sketch.network_switch();
  const NodeIndex near = sketch.network_switch();
  const NodeIndex far = sketch.network_switch();
  sketch.link(near, far, 10'000);
  sketch.link(near, hub, 10'000);
  const auto on_hub_and = [&](NodeIndex other, NodeIndex node) {
    return sketch.link(node, hub, 10'000), sketch.link(node, other, 10'000), node;
  };
  on_hub_and(far, sketch.edge());
  const std::array cameras{on_hub_and(near, sketch.device()), on_hub_and(near, sketch.device())};
  Spec spec = chain(cameras[0], on_hub_and(far, sketch.device()), 30'000, {500}, kRoomy.cycle_us);
  spec.other_sources = {{cameras[1], spec.bytes}};
  spec.stages[0].from = {sent_by(cameras[0]), sent_by(cameras[1])};
  spec.protection = Protection::full;
  Desk desk(sketch.plant());
  const std::vector<GrantPtr> grants = desk.admit(spec);
  for (const WalkedHop& cable : walk(spec, *grants.front())) {
    if (!cable.after().empty()) continue;
    EXPECT_TRUE(std::ranges::any_of(grants, [&](const GrantPtr& grant) {
      const auto is_switched_elsewhere = [&](const WalkedHop& hop) {
        return hop.index >= grant->kept_at && hop.after().empty() && hop.message != cable.message;
      };
      return std::ranges::binary_search(grant->covers, part_of(cable.resource)) &&
             std::ranges::none_of(walk(spec, *grant), is_switched_elsewhere);
    }));
  }
}

TEST(Graph, ASimulatedLossOfACameraOrADisplayCostsThePlcNothing) {
  const Station station;
  Desk desk(station.sketch.plant());
  const std::vector chains{chain_with(station.spec(), desk.admit(station.spec()))};
  const auto on_time_without = [&](NodeIndex node) {
    std::vector<std::uint64_t> counts;
    const std::vector<Delivery> seen =
        simulator::simulate(*desk.plant, chains, {.cycles = 100, .failure = {{node_part(node), 0, 0}}});
    for (const Delivery& sink : seen.front().sinks.value) counts.push_back(sink.on_time);
    return counts;
  };
  EXPECT_THAT(on_time_without(station.cameras[0]), ElementsAre(100, 100, 100));
  EXPECT_THAT(on_time_without(station.sinks[1]), ElementsAre(100, 0, 100));
}

// Desk checks each grant's proof and its room.
TEST(RandomGraphs, PassTheAuditAndMissNoMoreThanEachSinksBound) {
  constexpr std::uint64_t kCycles = 20'000;
  int admitted = 0;
  double missed = 0;
  double expected = 0;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Dice dice(seed);
    const RandomPlant made = random_plant(dice, kRoomy, 5);
    Desk desk(made.plant);
    std::vector<ChainPtr> chains;
    for (int left = 4; left > 0; --left) {
      Spec spec = random_graph(dice, made.devices, kRoomy.cycle_us, dice.between(5'000, 30'000));
      spec.protection = dice.pick<Protection>({Protection::none, Protection::none, Protection::edge, Protection::full});
      spec.standby = dice.one_in(8);
      const planner::Plan plan = desk.put(spec);
      if (const auto* grants = std::get_if<0>(&plan)) chains.push_back(chain_with(spec, *grants));
    }
    EXPECT_THAT(analysis::audit(*made.plant, chains).faults, IsEmpty()) << seed;
    const std::vector<Delivery> seen = simulator::simulate(*made.plant, chains, {.cycles = kCycles, .seed = seed});
    for (std::size_t index = 0; index < chains.size(); ++index, ++admitted) {
      const analysis::SinkBounds bounds =
          analysis::miss_bounds(*made.plant, *chains[index]->spec, *chains[index]->grants[0].grant);
      for (std::size_t sink = 0; sink < seen[index].sinks.value.size(); ++sink) {
        const Delivery& delivery = seen[index].sinks.value[sink];
        const double bound = bounds[sink].value_or(0) * kCycles;
        EXPECT_LE(kCycles - delivery.on_time, bound + 5 * std::sqrt(bound) + 2) << seed;
        missed += static_cast<double>(kCycles - delivery.on_time);
        expected += bound;
      }
    }
  }
  std::cout << admitted << " graphs missed " << missed << " cycles, against bounds of " << expected << "\n";
  EXPECT_GT(admitted, 120);
  EXPECT_LE(missed, expected + 4 * std::sqrt(expected));
}

}  // namespace
}  // namespace hollowmere::workshop
