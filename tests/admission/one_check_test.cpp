// Grants serve their spec however they came about, and go on doing so when the plant changes.

#include "analysis/service.h"
#include "analysis/suggested.h"
#include "bench.h"
#include "model/protection.h"
#include "repair/protect_again.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

Spec protected_spec(Protection protection = Protection::edge) {
  Spec spec = chain_spec("c", 2'000);
  spec.protection = protection;
  return spec;
}

// Its sinks are the PLC and the camera.
Spec graph_spec() {
  Spec spec = chain_spec("c", 3'000);
  spec.other_sinks = {{kCamera}};
  return spec;
}

bool has_standby_apart(const Chain& chain) {
  return chain.grants.size() == 2 && analysis::has_own_edge_nodes(*chain.grants[0].grant, *chain.grants[1].grant);
}

// Edge nodes a and b hang on `near`, and c on `far`. Only a long way through `far` leads to a without `near`.
Layout forked_layout() {
  Layout layout = small_layout();
  constexpr NodeIndex kNear = 6, kFar = 7, kFurther = 8;
  for (const char* id : {"near", "far", "further"}) layout.nodes.push_back({id, NodeKind::network_switch});
  layout.links[link_to(kEdgeA)].b = layout.links[link_to(kEdgeB)].b = kNear;
  layout.links[link_to(kEdgeC)].b = kFar;
  for (const auto& [a, b] : {std::pair{kSwitch, kNear}, {kSwitch, kFar}, {kFar, kFurther}, {kFurther, kEdgeA}})
    layout.links.push_back({layout.nodes[a].id + "-" + layout.nodes[b].id, a, b, 1'000, 1, 125'000});
  return layout;
}

Spec spec_on(std::vector<NodeIndex> nodes, bool standby) {
  Spec spec = chain_spec("c", 2'000);
  spec.stages[0].on = std::move(nodes);
  spec.standby = standby;
  return spec;
}

std::ptrdiff_t grants_through_near(const Bench& bench) {
  const Plant& plant = bench.ledger.plant();
  return std::ranges::count_if(bench.ledger.find("c")->grants, [&](const Holding& holding) {
    return uses(plant, *holding.grant, node_part(*plant.find_node("near")));
  });
}

// Its first link has amounts that add up to 2^32 in each slot, and its job has a seat.
ledger::Put wrapping_put(const Bench& bench) {
  Spec spec = chain_spec("odd", 1'000);
  spec.stages[0].program = "p";
  spec.stages[0].batch_us = {1'000, 2'000};
  const GrantPtr grant = altered(grant_on(kEdgeC, 2), [&](Grant& one) {
    one.hops[2].seats = 2;
    one.hops[0].runs.push_back({10, 80, 1 << 29});
    bind_to_chain(one, spec);
    bind_seats(one, spec, bench.ledger.plant());
  });
  return {.spec = share(spec), .grants = {grant}};
}

TEST(SuppliedGrants, ASumThatWrapsDoesNotFit) {
  Bench bench;
  const ledger::Put put = wrapping_put(bench);
  EXPECT_FALSE(Occupancy(small_plant()).book(put.grants.front()));
  EXPECT_TRUE(bench.ledger.apply({ledger::Decide{.steps = {put}, .plant_version = 1}}).again);
}

TEST(SuppliedGrants, AreBoundedBeforeTheyAreBooked) {
  const Spec spec = chain_spec("c");
  const auto is_taken = [&](auto edit) {
    return !analysis::accept_suggested(*small_plant(), spec, {altered(grant_on(kEdgeA), edit)}).empty();
  };
  const auto with_run = [](hollowmere::Run run) { return [run](Grant& grant) { grant.hops[0].runs.push_back(run); }; };
  EXPECT_TRUE(is_taken(with_run({5, 20, 1})));
  EXPECT_FALSE(is_taken(with_run({5, 1, 125'001})));
  EXPECT_FALSE(is_taken(with_run({5, 150'000, 1})));
  EXPECT_FALSE(is_taken(with_run({3'600'000, 1, 1})));
}

TEST(SuppliedGrants, HaveNoMoreHopsThanAgentsTake) {
  const Plant plant(ladder_layout());
  Spec spec = chain_spec("c");
  spec.stages.clear();
  spec.deadline_us = 100 * kSecond;
  const auto is_taken = [&](std::int32_t turns) {
    Grant grant{0, 10'000, {{link_resource(link_to(kCamera), false), {{0, 1, 1'042}}}}};
    for (std::int32_t turn = 0; turn < turns; ++turn)
      grant.hops.push_back({link_resource(*plant.find_link("sw2-sw"), turn % 2 == 1), {{1 + turn, 1, 1'042}}});
    grant.hops.push_back({link_resource(link_to(kPlc), true), {{1 + turns, 1, 1'042}}});
    return !analysis::accept_suggested(plant, spec, {std::make_shared<const Grant>(grant)}).empty();
  };
  EXPECT_TRUE(is_taken(10));
  EXPECT_FALSE(is_taken(66'000));
}

TEST(SuppliedGrants, ALongRunIsBookedInOneStepForEachSlot) {
  std::size_t steps = 0;
  std::vector<std::int64_t> row(20);
  for_each_amount({.period = 10, .first = 8, .count = 1'003, .amount = 2}, row.size(),
                  [&](std::uint32_t slot, std::int64_t amount) { ++steps, row[slot] += amount; });
  EXPECT_LE(steps, 2 * row.size());
  for (std::size_t slot = 0; slot < row.size(); ++slot) EXPECT_EQ(row[slot], (slot + 2) % 10 < 3 ? 202 : 200) << slot;
}

TEST(SuppliedGrants, MayLeaveOutNoSink) {
  Bench bench;
  const Spec spec = graph_spec();
  const GrantPtr whole = bench.grants_for(spec).front();
  const GrantPtr part = altered(whole, [&](Grant& grant) {
    grant.without = {bench.ledger.plant().to(grant.hops.back().resource)};
    grant.hops.pop_back();
    grant.wiring.pop_back();
  });
  ASSERT_EQ(analysis::grant_fault(bench.ledger.plant(), spec, *part), std::nullopt);
  EXPECT_THAT(analysis::accept_suggested(bench.ledger.plant(), spec, {part}), IsEmpty());
  EXPECT_EQ(analysis::accept_suggested(bench.ledger.plant(), spec, {whole}).size(), 1U);
}

TEST(Protector, StopsIfNoFallbackWouldHelp) {
  const Spec spec = protected_spec();
  const GrantPtr late = altered(Bench().grants_for(spec).front(), [](Grant& grant) {
    grant.hops[3].runs.push_back({3'600'000, 1, 106});
  });
  planner::Planner planner(small_plant());
  planner.book(late);
  EXPECT_TRUE(std::holds_alternative<Refusal>(planner.plan(spec, {.protects = {late}})));
}

TEST(Protector, AWayAroundThatIsTooSlowIsARefusal) {
  Layout layout = small_layout();
  for (const NodeIndex spare : {kEdgeB, kEdgeC}) layout.links[link_to(spare)].slot_bytes = 4;
  const RefusalPtr refusal = Bench(layout).put(protected_spec());
  ASSERT_TRUE(refusal);
  EXPECT_EQ(refusal->part, node_part(kEdgeA));
}

TEST(Protector, KeepsTheWholeGapWithinTheSurvivalTime) {
  int admitted = 0;
  for (const std::int32_t deadline_us : {8'000, 20'000, 40'000}) {
    for (std::int32_t survival_us = 0; survival_us <= 80'000; survival_us += 10'000) {
      Bench bench;
      Spec spec = protected_spec();
      spec.deadline_us = deadline_us;
      spec.survival_us = survival_us;
      if (bench.put(spec)) continue;
      ++admitted;
      EXPECT_LE(bench.ledger.find("c")->gap_us, survival_us) << deadline_us;
    }
  }
  EXPECT_GT(admitted, 10);
}

TEST(Copies, KeepTheirPacketsHeaders) {
  Spec spec = chain_spec("c");
  spec.stages.clear();
  spec.attached = true;
  spec.bytes = 108'000;
  std::vector<GrantPtr> grants = Bench().grants_for(spec);
  spec.bytes = 100'000;
  grants = analysis::copy_grants(*small_plant(), spec, grants);
  ASSERT_EQ(grants.size(), 1U);
  EXPECT_TRUE(grants.front()->books_headers);
  spec.bytes = 119'000;
  EXPECT_THAT(analysis::copy_grants(*small_plant(), spec, grants), IsEmpty());
}

TEST(Edits, OfASinkThatIsAwayNeedAProof) {
  Layout layout = small_layout();
  const auto panel = static_cast<NodeIndex>(layout.nodes.size());
  layout.nodes.push_back({"hmi"});
  layout.links.push_back({"to-hmi", panel, kSwitch, 1'000, 1, 125'000});
  Bench bench(layout);
  Spec spec = graph_spec();
  spec.other_sinks = {{panel}};
  ASSERT_FALSE(bench.put(spec));
  bench.judge(link_part(link_to(panel)), Condition::failed);
  ASSERT_EQ(bench.ledger.find("c")->grants.front().grant->without, std::vector{panel});
  spec.priority = 9;
  EXPECT_FALSE(bench.put(spec));
  spec.other_sinks.front().deadline_us = 2'000;
  EXPECT_TRUE(bench.put(spec));
}

TEST(Edits, OfASurvivalTimeNeedAProof) {
  Bench bench;
  Spec spec = protected_spec();
  spec.deadline_us = 8'000;
  spec.stages[0].on = {kEdgeA, kEdgeB};
  ASSERT_FALSE(bench.put(spec));
  bench.judge(node_part(edge_of(bench.ledger.find("c")->grants.back())), Condition::failed);
  ASSERT_TRUE(bench.ledger.find("c")->protection_missing);
  spec.priority = 9;
  EXPECT_FALSE(bench.put(spec));
  spec.survival_us = 0;
  EXPECT_TRUE(bench.put(spec));
}

TEST(Edits, DoNotTakeASecondCopyForAStandby) {
  Bench bench(ladder_layout());
  ASSERT_FALSE(bench.put(protected_spec(Protection::full)));
  Spec spec = protected_spec(Protection::none);
  spec.standby = true;
  ASSERT_FALSE(bench.put(spec));
  bench.settle();
  EXPECT_TRUE(has_standby_apart(*bench.ledger.find("c")));
}

TEST(Edits, MoveAGrantThatIsInTheWayOfItsNewStandby) {
  Bench bench(forked_layout());
  for (const Spec& spec : {spec_on({kEdgeA}, false), spec_on({kEdgeA, kEdgeB}, true)}) {
    ASSERT_FALSE(bench.put(spec));
    bench.settle();
    EXPECT_EQ(grants_through_near(bench), 1);
  }
  EXPECT_TRUE(has_standby_apart(*bench.ledger.find("c")));
}

TEST(Edits, MoveAStandbyThatGainsAWayAroundWithAnotherNode) {
  Layout layout = forked_layout();
  layout.links.pop_back();
  Bench bench(layout);
  ASSERT_FALSE(bench.put(spec_on({kEdgeA, kEdgeB}, true)));
  bench.settle();
  ASSERT_FALSE(bench.put(spec_on({}, true)));
  bench.settle();
  EXPECT_EQ(grants_through_near(bench), 1);
}

TEST(Planning, CountsTheMemoryThatAGraphsStageGains) {
  Layout layout = small_layout();
  layout.nodes[kEdgeA].memory_mb = 1'000;
  Bench bench(layout);
  Spec spec = graph_spec();
  spec.stages[0].on = {kEdgeA};
  for (const std::int32_t memory_mb : {500, 1'000, 5'000}) {
    spec.stages[0].memory_mb = memory_mb;
    const RefusalPtr refusal = bench.put(spec);
    EXPECT_EQ(refusal ? refusal->field : "", memory_mb > 1'000 ? "stages[0].memory_mb" : "");
    bench.settle();
  }
}

TEST(PlantChange, IsCheckedAgainAfterAnEdit) {
  Layout slower = small_layout();
  slower.links[link_to(kPlc)].delay_us = 15'000;
  for (const bool is_proposed : {false, true}) {
    Bench bench;
    Spec spec = chain_spec("c");
    ASSERT_FALSE(bench.put(spec));
    ledger::SetPlant change = bench.checked(slower);
    PlantChanges waiting;
    ASSERT_TRUE(waiting.begin(1, bench.ledger, change));
    if (is_proposed) waiting.end(1, bench.ledger, change);
    spec.deadline_us = 20'000;
    ASSERT_FALSE(bench.put(spec));
    ASSERT_EQ(bench.ledger.tables().next_grant, 2U);
    waiting.on_change(bench.ledger, *bench.ledger.find("c"));
    if (!is_proposed) waiting.end(1, bench.ledger, change);
    EXPECT_TRUE(bench.leader.apply({change}).again);
    EXPECT_THAT(bench.faults(), IsEmpty());
  }
}

TEST(PlantChange, GivesAWayAroundToChainsThatAreTimedOrNew) {
  Layout layout = small_layout();
  layout.nodes[kEdgeA].labels = {"gpu"};
  Layout better = layout;
  better.nodes[kEdgeB].labels = {"gpu"};
  Spec spec = protected_spec();
  spec.stages[0].needs = {"gpu"};
  for (const bool is_timed : {false, true}) {
    Bench bench(layout);
    ASSERT_FALSE(bench.put(chain_spec("c", 2'000)));
    if (is_timed) {
      ASSERT_FALSE(bench.put(spec, 3 * kSecond));
    }
    const ledger::SetPlant change = bench.checked(better);
    spec.id = is_timed ? "c" : "d";
    if (!is_timed) {
      ASSERT_FALSE(bench.put(spec));
    }
    ASSERT_FALSE(bench.leader.apply({change}).again);
    EXPECT_THAT(bench.faults(), IsEmpty());
    bench.settle();
    EXPECT_THAT(bench.faults(), IsEmpty());
    EXPECT_TRUE(bench.ledger.find(spec.id)->grants.back().grant->is_fallback());
    spec.id = "c";
  }
}

TEST(PlantChange, MovesAStandbyOffACableThatItNeedNoLongerShare) {
  Layout layout = ladder_layout();
  layout.links.pop_back();
  Bench bench(layout);
  Spec spec = protected_spec(Protection::none);
  spec.standby = true;
  ASSERT_FALSE(bench.put(spec));
  ASSERT_FALSE(bench.leader.apply({bench.checked(ladder_layout())}).again);
  EXPECT_TRUE(bench.ledger.find("c")->standby_missing);
  bench.settle();
  const ChainPtr chain = bench.ledger.find("c");
  EXPECT_FALSE(chain->standby_missing);
  ASSERT_TRUE(has_standby_apart(*chain));
  EXPECT_NE(chain->grants[0].grant->hops.back().resource, chain->grants[1].grant->hops.back().resource);
}

TEST(PlantChange, MovesAGrantThatIsInTheWayOfItsStandby) {
  Layout layout = forked_layout();
  layout.links.pop_back();
  Bench bench(layout);
  ASSERT_FALSE(bench.put(spec_on({kEdgeA}, false)));
  bench.settle();
  ASSERT_FALSE(bench.put(spec_on({kEdgeA, kEdgeB}, true)));
  bench.settle();
  ASSERT_FALSE(bench.leader.apply({bench.checked(forked_layout())}).again);
  bench.settle();
  EXPECT_EQ(grants_through_near(bench), 1);
  EXPECT_FALSE(bench.ledger.find("c")->standby_missing);
  EXPECT_THAT(bench.faults(), IsEmpty());
  EXPECT_THAT(repair::proven_home(bench.ledger.tables(), *bench.ledger.find("c")), IsEmpty());
}

TEST(PlantChange, SaysThatAStandbyIsMissingUntilTheWayAroundCanBeTaken) {
  Layout layout = forked_layout();
  layout.links.pop_back();
  Bench bench(layout);
  ASSERT_FALSE(bench.put(spec_on({kEdgeA}, false)));
  bench.settle();
  ASSERT_FALSE(bench.put(spec_on({kEdgeA, kEdgeB}, true)));
  bench.settle();
  const PartIndex far = node_part(*bench.ledger.plant().find_node("far"));
  bench.judge(far, Condition::failed);
  ASSERT_FALSE(bench.leader.apply({bench.checked(forked_layout())}).again);
  bench.settle();
  EXPECT_EQ(grants_through_near(bench), 2);
  EXPECT_TRUE(bench.ledger.find("c")->standby_missing);
  bench.judge(far, Condition::healthy);
  EXPECT_EQ(grants_through_near(bench), 1);
  EXPECT_FALSE(bench.ledger.find("c")->standby_missing);
}

TEST(Planning, RefusesAStandbyThatWouldShareASwitchWhoseWayAroundIsClosed) {
  Bench bench(forked_layout());
  const PartIndex far = node_part(*bench.ledger.plant().find_node("far"));
  bench.judge(far, Condition::failed);
  const RefusalPtr refusal = bench.put(spec_on({kEdgeA, kEdgeB}, true));
  ASSERT_TRUE(refusal);
  EXPECT_EQ(refusal->reason, Reason::path_unhealthy);
  EXPECT_THAT(refusal->message, HasSubstr("near"));
  bench.judge(far, Condition::healthy);
  ASSERT_FALSE(bench.put(spec_on({kEdgeA, kEdgeB}, true)));
  bench.settle();
  EXPECT_EQ(grants_through_near(bench), 1);
}

TEST(PlantChange, MovesAChainOffACordonedNodeThatIsToGo) {
  Bench bench;
  ASSERT_FALSE(bench.put(chain_spec("c", 2'000)));
  bench.settle();
  const NodeIndex node = index_of_resource(bench.ledger.find("c")->grants.front().grant->hops[2].resource);
  bench.leader.apply({ledger::SetMode{{node_part(node)}, Mode::cordoned}});
  Layout layout = small_layout();
  layout.nodes[node].lanes = 0;
  const auto moves = moves_for_plant(bench.ledger.tables(), layout);
  ASSERT_TRUE(moves && moves->size() == 1);
  bench.leader.apply({ledger::Decide{.plant_version = 1, .moves = *moves}});
  bench.settle();
  EXPECT_TRUE(std::holds_alternative<ledger::SetPlant>(change_plant(bench.ledger.tables(), layout)));
  EXPECT_EQ(bench.ledger.find("c")->state, State::running);
}

// N1960
TEST(PlantChange, ThatDoesNotFollowItsMovesLeavesNoChainExposed) {
  Bench bench(ladder_layout());
  ASSERT_FALSE(bench.put(protected_spec(Protection::full)));
  bench.settle();
  const std::vector<PartIndex> exposed = bench.ledger.find("c")->exposed;
  Layout layout = ladder_layout();
  layout.links.pop_back();  // one of the PLC's two cables
  const auto moves = moves_for_plant(bench.ledger.tables(), layout);
  ASSERT_TRUE(moves && moves->size() == 1);
  bench.leader.apply({ledger::Decide{.plant_version = 1, .moves = *moves}});
  bench.settle();
  ASSERT_TRUE(std::holds_alternative<ledger::SetPlant>(change_plant(bench.ledger.tables(), layout)));
  ASSERT_NE(bench.ledger.find("c")->exposed, exposed);
  bench.settle();
  EXPECT_EQ(bench.ledger.find("c")->exposed, exposed);
  EXPECT_THAT(bench.faults(), IsEmpty());
}

// Both go through `near`.
std::vector<GrantPtr> close_pair() {
  Layout layout = forked_layout();
  layout.links.pop_back();
  return Bench(layout).grants_for(spec_on({kEdgeA, kEdgeB}, true));
}

TEST(SuppliedGrants, OfANewChainThatShareASwitchSaySoUntilTheyCanMoveApart) {
  Bench bench(forked_layout());
  const PartIndex far = node_part(*bench.ledger.plant().find_node("far"));
  bench.judge(far, Condition::failed);
  ledger::Put put{share(spec_on({kEdgeA, kEdgeB}, true))};
  put.suggested.value = close_pair();
  ASSERT_FALSE(bench.put(put));
  bench.settle();
  EXPECT_EQ(bench.ledger.find("c")->state, State::running);
  EXPECT_TRUE(bench.ledger.find("c")->standby_missing);
  bench.judge(far, Condition::healthy);
  EXPECT_EQ(grants_through_near(bench), 1);
  EXPECT_FALSE(bench.ledger.find("c")->standby_missing);
}

TEST(Planning, SaysThatAStandbyIsMissingAfterARepairThatLeavesTheFirstGrantInItsWay) {
  Bench bench(forked_layout());
  const PartIndex far = node_part(*bench.ledger.plant().find_node("far"));
  ASSERT_FALSE(bench.put(spec_on({kEdgeA, kEdgeB}, true)));
  bench.settle();
  // The survivor is then the one on node a, which goes through `near`.
  bench.judge(far, Condition::failed);
  bench.judge(node_part(kEdgeB), Condition::failed);
  ASSERT_EQ(grants_through_near(bench), 1);
  bench.judge(node_part(kEdgeB), Condition::healthy);
  EXPECT_EQ(grants_through_near(bench), 2);
  EXPECT_TRUE(bench.ledger.find("c")->standby_missing);
  bench.judge(far, Condition::healthy);
  EXPECT_EQ(grants_through_near(bench), 1);
  EXPECT_FALSE(bench.ledger.find("c")->standby_missing);
}

TEST(Planning, TakesAPairThatIsTooCloseRatherThanNoStandbyAndThenRests) {
  Bench bench(forked_layout());
  const PartIndex far = node_part(*bench.ledger.plant().find_node("far"));
  ASSERT_FALSE(bench.put(spec_on({kEdgeA, kEdgeB}, true)));
  bench.settle();
  bench.judge(far, Condition::failed);
  const ChainPtr chain = bench.ledger.find("c");
  EXPECT_TRUE(has_standby_apart(*chain));
  EXPECT_TRUE(chain->standby_missing);
  bench.leader.apply({ledger::SetMode{{node_part(kEdgeC)}, Mode::open}});
  bench.settle();
  EXPECT_EQ(bench.ledger.find("c")->revision, chain->revision);
  bench.judge(far, Condition::healthy);
  EXPECT_EQ(grants_through_near(bench), 1);
  EXPECT_FALSE(bench.ledger.find("c")->standby_missing);
}

// Each link of a ring has a way around, but two grants that visit two of its switches cannot take them all.
TEST(Copies, OfAPairThatNoPlanWouldPartAreKeptAndLackNothing) {
  Layout layout = small_layout();
  constexpr NodeIndex kEast = 6, kSouth = 7, kWest = 8;
  for (const char* id : {"east", "south", "west"}) layout.nodes.push_back({id, NodeKind::network_switch});
  layout.links[link_to(kEdgeA)].b = kEast;
  layout.links[link_to(kEdgeB)].b = kSouth;
  layout.links[link_to(kPlc)].b = kWest;
  for (const auto& [a, b] : {std::pair{kSwitch, kEast}, {kEast, kSouth}, {kSouth, kWest}, {kWest, kSwitch}})
    layout.links.push_back({layout.nodes[a].id + "-" + layout.nodes[b].id, a, b, 1'000, 1, 125'000});
  Bench bench(layout);
  const SpecPtr spec = share(spec_on({kEdgeA, kEdgeB}, true));
  ledger::Put put{spec};
  for (const GrantPtr& grant : bench.grants_for(*spec))
    put.suggested.value.push_back(altered(grant, [](Grant& one) { one.hops.back().runs.front().amount += 7; }));
  const auto last_runs = put.suggested.value.front()->hops.back().runs;
  ASSERT_FALSE(bench.put(put));
  EXPECT_EQ(bench.ledger.find("c")->grants.front().grant->hops.back().runs, last_runs);

  bench.judge(node_part(kEdgeC), Condition::failed);
  layout.nodes.push_back({"idle", NodeKind::network_switch});
  ASSERT_FALSE(bench.leader.apply({bench.checked(layout)}).again);
  bench.settle();
  EXPECT_FALSE(bench.ledger.find("c")->standby_missing);
}

TEST(Copies, OfAStandbyThatGainsAWayAroundArePlannedAfresh) {
  Layout layout = forked_layout();
  layout.links.pop_back();
  for (const bool is_timed : {false, true}) {
    Bench bench(layout);
    ASSERT_FALSE(bench.put(spec_on({kEdgeA, kEdgeB}, true)));
    bench.settle();
    ledger::Put put{share(spec_on({}, true))};
    if (!is_timed) put.suggested.value = grants_of(*bench.ledger.find("c"));
    ASSERT_FALSE(bench.put(put, is_timed ? std::optional(bench.ledger.tables().time_us + 2 * kSecond) : std::nullopt));
    bench.settle();
    EXPECT_EQ(grants_through_near(bench), 1);
  }
}

TEST(PlantChange, KeepsASurvivalTimeAndStatesTheNewGap) {
  Layout layout = small_layout();
  layout.profiles = {{.name = "radio", .table = {{60'000, 0}}}};
  Layout fixed = layout;
  for (const NodeIndex edge : {kEdgeA, kEdgeB, kEdgeC}) {
    layout.links[link_to(edge)].jitter = 0;
    fixed.links[link_to(edge)].delay_us = 60'000;
  }
  Bench bench(layout);
  Spec spec = protected_spec();
  spec.deadline_us = 500'000;
  spec.survival_us = 0;
  ASSERT_FALSE(bench.put(spec));
  const auto verdict = change_plant(bench.ledger.tables(), fixed);
  ASSERT_TRUE(std::holds_alternative<RefusalPtr>(verdict));
  EXPECT_THAT(std::get<RefusalPtr>(verdict)->message, HasSubstr("survival_us"));
  spec.survival_us.reset();
  ASSERT_FALSE(bench.put(spec));
  ASSERT_FALSE(bench.leader.apply({bench.checked(fixed)}).again);
  EXPECT_GT(bench.ledger.find("c")->gap_us, 0);
}

}  // namespace
}  // namespace hollowmere::admission
