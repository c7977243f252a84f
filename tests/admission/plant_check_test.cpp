// A new plant is checked against all that the ledger holds or that an abort can bring back, wherever that lies.

#include "analysis/service.h"
#include "plant_scenes.h"
#include "support/obedient_agents.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;
using ledger::Put;
using ledger::Retire;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

std::string objection_to(const Bench& bench, const Layout& wanted) {
  const auto change = change_plant(bench.ledger.tables(), wanted);
  return change.index() == 0 ? "" : std::get<RefusalPtr>(change)->message;
}

void run(Bench& bench, const Spec& spec) {
  ASSERT_FALSE(bench.put(spec));
  obey(
      bench.ledger, spec.id, 0, [&](const ledger::Command& command) { bench.leader.apply(command); },
      [&](Micros us) { bench.leader.pass(us); });
}

// The changeover also gives another chain a program that is slow to load, so it stays open.
void open_changeover(Bench& bench, std::vector<ledger::Step> steps) {
  Spec slow = chain_spec("slow", 1'000);
  slow.stages[0].on = {kEdgeC};
  run(bench, slow);
  slow.stages[0].program = "next";
  slow.stages[0].startup_us = 30'000'000;
  steps.emplace_back(Put{share(slow)});
  Request request{.decide = {.steps = std::move(steps), .changeover = true}};
  read_ledger(bench.ledger, request);
  planner::Planner planner = job_pool::planner_for(bench.ledger.tables());
  job_pool::Progress progress;
  plan_request(planner, request, progress);
  ASSERT_FALSE(bench.leader.apply({std::move(request.decide)}).refusal);
}

TEST(PlantCheck, N1501AnAddedCableMayNotOverbookAnAgent) {
  Bench bench(camera_on_its_server());
  ASSERT_FALSE(bench.put(real_chain("c")));
  EXPECT_THAT(objection_to(bench, with_cable_to_switch(camera_on_its_server())), HasSubstr("its carry_mbps is 100"));
}

TEST(PlantCheck, N1501AnAddedCableMayNotTakeACameraFromItsProgram) {
  Layout layout = camera_on_its_server();
  layout.nodes[kSwitch].carry_mbps.reset();
  Bench bench(layout);
  bench.leader.apply({ledger::Register{{kEdgeA}, "server:1"}});
  ASSERT_FALSE(bench.put(real_chain("c")));
  EXPECT_THAT(objection_to(bench, with_cable_to_switch(layout)), HasSubstr("cam would leave the agent of edge-a"));
}

TEST(PlantCheck, N1501TheLeaderTakesNobodysWordThatAPlantFits) {
  Bench bench(camera_on_its_server());
  ASSERT_FALSE(bench.put(real_chain("c")));
  ledger::SetPlant change = bench.checked(camera_on_its_server());
  change.edit = edit_between(bench.ledger.plant(), Plant(with_cable_to_switch(camera_on_its_server())));
  EXPECT_TRUE(bench.leader.apply({change}).again);
  EXPECT_THAT(bench.faults(), IsEmpty());
}

TEST(PlantCheck, N1502APutOnOtherLinksThatComesFirstInTheLogCounts) {
  Bench bench(two_lines());
  ASSERT_FALSE(bench.put(line(1)));
  const ledger::SetPlant change = bench.checked(with_foreign_traffic(two_lines()));
  ASSERT_FALSE(bench.put(line(2)));
  EXPECT_TRUE(bench.leader.apply({change}).again);
  EXPECT_THAT(bench.faults(), IsEmpty());
}

TEST(PlantCheck, N1511ACardInUseKeepsItsAddress) {
  Layout layout = two_lines();
  for (std::uint32_t link = 0; link < layout.links.size(); ++link) layout.links[link].address = {0x0a000001 + link, 24};
  Bench bench(layout);
  ASSERT_FALSE(bench.put(line(1)));
  layout.links[1].address = {0x0a000063, 24};
  EXPECT_EQ(objection_to(bench, layout), "");
  layout.links[2].address = {0x0a000064, 24};
  EXPECT_THAT(objection_to(bench, layout), HasSubstr("another address"));
}

TEST(PlantCheck, N1512AGraphKeepsTheCameraOfASinkThatItLacks) {
  Layout layout = with_more_devices();
  Bench bench(layout);
  ASSERT_FALSE(bench.put(bench.spec(kGraphOfTwoSinks)));
  bench.judge(node_part(kEdgeC + 1), Condition::failed);
  ASSERT_EQ(bench.ledger.find("g")->state, State::running);
  layout.nodes.pop_back();
  layout.links.pop_back();
  EXPECT_THAT(objection_to(bench, layout), HasSubstr("cam2"));
}

TEST(PlantCheck, N1513ADeviceLivesOnTheFirstLinkOfTheFile) {
  Layout fewer = ladder_layout();
  fewer.links.erase(fewer.links.begin() + link_to(kCamera));
  Layout reversed = ladder_layout();
  std::ranges::reverse(reversed.links);
  Bench bench(ladder_layout());
  for (const Layout& file : {fewer, ladder_layout(), reversed, ladder_layout()}) {
    ASSERT_FALSE(bench.leader.apply({bench.checked(file)}).refusal);
    EXPECT_EQ(bench.ledger.plant().home(kCamera), Plant(file).home(kCamera));
    EXPECT_EQ(bench.layout_after(file), bench.ledger.plant().layout());
  }
}

TEST(PlantCheck, N1521AStatusThatReadsOtherwiseInTheNewPlantGetsANewRevision) {
  Bench bench;
  ASSERT_FALSE(bench.put(chain_spec("c")));
  Layout layout = small_layout();
  for (const std::int32_t cycle_us : {5'000, 2'000, 10'000}) {
    const Revision before = bench.ledger.find("c")->revision;
    layout.timing.cycle_us = cycle_us;
    ASSERT_FALSE(bench.leader.apply({bench.checked(layout)}).refusal);
    EXPECT_EQ(bench.ledger.find("c")->revision > before, cycle_us != 2'000);
  }
}

class OldRoomAndPlant : public ::testing::Test {
 protected:
  // Only a ledger with agents keeps old room.
  static ledger::Tables with_agents() {
    ledger::Tables tables = ledger::genesis(small_plant(), 1, true);
    tables.programs = std::make_shared<const AttachedPrograms>();
    return tables;
  }

  // "old" runs on kEdgeA with a fallback on kEdgeB, until "heir" takes a part of its lane.
  void SetUp() override {
    Spec old = chain_spec("old", 6'000);
    old.protection = Protection::edge;
    old.stages[0].on = {kEdgeA, kEdgeB};
    old.stages[0].memory_mb = 1'000;
    run(bench, old);
    Spec heir = chain_spec("heir", 5'000);
    heir.deadline_us = 90'000;
    heir.stages[0].on = {own = edge_of(bench.ledger.find("old")->grants.front())};
    Spec other = chain_spec("other", 1'000);
    other.stages[0].on = {own};
    other.stages[0].memory_mb = 500;
    run(bench, other);
    open_changeover(bench, {Retire{"old"}, Put{share(heir)}});
    ASSERT_TRUE(bench.ledger.find("old")->old_room);
  }

  Layout layout = small_layout();
  Bench bench{with_agents()};
  NodeIndex own = 0;
};

TEST_F(OldRoomAndPlant, N1525ItsFallbackKeepsItsProof) {
  layout.links[link_to(own == kEdgeA ? kEdgeB : kEdgeA)].delay_us = 50'000;
  EXPECT_THAT(objection_to(bench, layout), HasSubstr("old (if change"));
  EXPECT_THAT(analysis::audit(Plant(layout), bench.ledger.tables().sorted_chains()).faults,
              Contains(HasSubstr("old: if change")));
}

TEST_F(OldRoomAndPlant, N1536ItsGrantKeepsItsRoom) {
  layout.nodes[own].memory_mb = 999;
  EXPECT_THAT(objection_to(bench, layout), HasSubstr("old (if change"));
}

TEST_F(OldRoomAndPlant, N1536ItsGrantMustFitBesideTheOtherChains) {
  layout.nodes[own].memory_mb = 1'500;
  EXPECT_EQ(objection_to(bench, layout), "");
  layout.nodes[own].memory_mb = 1'499;
  EXPECT_THAT(objection_to(bench, layout), HasSubstr("old (if change"));
}

TEST(PlantCheck, N1879AChainThatAnAbortBringsBackLearnsOfAWayThatWasAddedMeanwhile) {
  Layout layout = small_layout();
  layout.nodes[kEdgeA].labels = {"gpu"};
  ledger::Tables tables = ledger::genesis(std::make_shared<const Plant>(layout), 1, true);
  tables.programs = std::make_shared<const AttachedPrograms>();
  Bench bench(std::move(tables));
  Spec heir = chain_spec("heir");
  heir.stages[0].needs = {"gpu"};
  Spec old = heir;
  std::tie(old.id, old.protection) = std::pair("old", Protection::edge);
  run(bench, old);
  open_changeover(bench, {Retire{"old"}, Put{share(heir)}});
  ASSERT_TRUE(bench.ledger.find("old")->old_room);
  layout.nodes[kEdgeB].labels = {"gpu"};
  ASSERT_FALSE(bench.leader.apply({bench.checked(layout)}).refusal);
  bench.leader.apply({ledger::Cancel{.change = bench.ledger.find("old")->last_change}});
  bench.leader.pass(5 * kSecond);
  ASSERT_EQ(bench.ledger.find("old")->grants.size(), 1);
  EXPECT_TRUE(bench.ledger.find("old")->protection_missing);
  bench.leader.mend();
  EXPECT_THAT(bench.faults(), IsEmpty());
  EXPECT_EQ(bench.ledger.find("old")->grants.size(), 2);
}

TEST(PlantCheck, N1535TheSpecBeforeAnOpenEditKeepsItsProof) {
  Bench bench;
  Spec spec = chain_spec("c");
  spec.stages[0].on = {kEdgeA};
  ASSERT_FALSE(bench.put(spec));
  spec.deadline_us = 90'000;
  open_changeover(bench, {Put{share(spec)}});
  const Candidate* edit = bench.ledger.find("c")->immediate();
  ASSERT_TRUE(edit != nullptr && edit->previous);
  Layout slower = small_layout();
  slower.links[link_to(kPlc)].delay_us = 32'000;
  EXPECT_THAT(objection_to(bench, slower), HasSubstr("c (if change"));
}

TEST(StateLoop, N1508TheKeepersJitterBeginsWhenTheStateLeaves) {
  const Bench bench(with_jitter_at_the_plc(1'000));
  const GrantPtr grant = bench.grants_for(tracker()).at(0);
  EXPECT_FALSE(analysis::grant_fault(bench.ledger.plant(), tracker(), *grant));
  EXPECT_TRUE(analysis::grant_fault(Plant(with_jitter_at_the_plc(9'000)), tracker(), *grant));
}

TEST(CarriedPackets, N1509AMessageThatItsHeadersMakeTwoPacketsCountsAsTwo) {
  const Bench bench(two_lines());
  const GrantPtr grant = bench.grants_for(small_real_message("c")).at(0);
  const auto exceeds_its_mean = [&](std::int64_t bytes) {
    return work_of_message(bench.ledger.plant(), *grant, 0, bytes, true).bits > carry_bits(bytes, grant->period_us);
  };
  EXPECT_FALSE(exceeds_its_mean(1'346));
  EXPECT_TRUE(exceeds_its_mean(1'347));
}

}  // namespace
}  // namespace hollowmere::admission
