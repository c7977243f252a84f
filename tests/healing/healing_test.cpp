#include <gmock/gmock.h>

#include "../repair/fixture.h"
#include "ledger/failures/home.h"

namespace hollowmere::repair {
namespace {

class Healing : public RepairTest {
 protected:
  Healing() { leader.grooms = true; }

  // Its grant is on `edge`, and its fallback on C if it is protected.
  void run_as(const Spec& spec, NodeIndex edge) {
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    for (const NodeIndex other : {kEdgeA, kEdgeB, kEdgeC}) planner.set_open(node_part(other), other == edge);
    job_pool::Grants grants = std::get<job_pool::Grants>(planner.plan(chain_spec(spec.id)));
    planner.book(grants.front());
    planner.set_open(node_part(kEdgeC), true);
    if (spec.protection != Protection::none) {
      const planner::Plan added = planner.plan(spec, {.protects = grants});
      std::ranges::copy(std::get<job_pool::Grants>(added), std::back_inserter(grants));
    }
    ASSERT_FALSE(
        leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = grants}}, .plant_version = 1}}).again);
    start(spec.id);
  }

  void run_protected(const std::string& id, NodeIndex edge, std::uint8_t priority) {
    Spec spec = chain_spec(id);
    spec.priority = priority;
    spec.protection = Protection::edge;
    run_as(spec, edge);
  }

  void run_readmitted(const std::string& id, NodeIndex edge, std::uint8_t priority,
                      std::vector<NodeIndex> only_on = {}) {
    Spec spec = chain_spec(id);
    spec.priority = priority;
    spec.readmit = true;
    spec.stages.front().on = std::move(only_on);
    run_as(spec, edge);
  }

  // The agents start whatever they are given.
  void live_for(Micros time) {
    for (; time > 0; time -= 50 * kMillisecond) {
      while (leader.plan()) leader.commit();
      for (const ChainPtr& chain : ledger.tables().sorted_chains()) start(chain->id());
      leader.pass(50 * kMillisecond);
    }
  }

  void fail(NodeIndex edge) {
    judge(edge, Condition::failed, ledger.tables().time_us);
    live_for(3 * kSecond);
  }

  // A chain that may run only on A is revoked, and a newcomer takes that node the moment it is back.
  void lose_home_to_a_newcomer() {
    run_readmitted("pinned", kEdgeA, 5, {kEdgeA});
    fail(kEdgeA);
    judge(kEdgeA, Condition::healthy);
    run_on(kEdgeA, "newcomer", 9);
  }

  // The same, but the newcomer is there because its own node has failed.
  void lose_home_to_a_refugee() {
    run_readmitted("pinned", kEdgeA, 5, {kEdgeA});
    run_on(kEdgeC, "newcomer", 9);
    leader.apply({SetMode{{node_part(kEdgeB)}, Mode::cordoned}});
    fail(kEdgeA);
    judge(kEdgeA, Condition::healthy);
    judge_and_mend(kEdgeC, Condition::failed, ledger.tables().time_us);
    start("newcomer");
    ASSERT_EQ(grants("newcomer"), on(kEdgeA));
  }

  Grants on(NodeIndex edge) { return {{edge, Phase::active}}; }
  Purpose purpose(const std::string& id) { return ledger.find(id)->grants.front().purpose; }
};

// The higher priority would take the empty node for its fallback, and the other chain could never leave the spare.
TEST_F(Healing, AFullPlantIsAsItWasWithinASecond) {
  run_protected("a", kEdgeA, 1);
  run_protected("b", kEdgeB, 9);
  fail(kEdgeA);
  ASSERT_EQ(grants("a"), on(kEdgeC));
  judge(kEdgeA, Condition::healthy);
  live_for(kSecond);
  EXPECT_EQ(grants("a"), on(kEdgeA));
  EXPECT_EQ(purpose("a"), Purpose::heal);
  for (const char* id : {"a", "b"}) {
    EXPECT_EQ(grants(id, true), on(kEdgeC));
    EXPECT_TRUE(ledger.find(id)->home.empty());
  }
}

// N2481
TEST_F(Healing, AnAgentThatComesBackSlowerGivesUpItsHighestPrioritiesUntilTheRestFit) {
  const auto hear = [&](NodeIndex node, double share_of_a_chain, std::uint64_t kind) {
    Machine machine{.millicores = 4'000, .turn_ns = 1'000, .kind = kind};
    machine.turn_ns *= share_of_a_chain / use_of(machine, work_of_turn(10'000)).share;
    leader.apply({ledger::Register{.nodes = {node}, .address = "a:1", .machine = machine}});
  };
  for (const auto& [id, priority] : {std::pair("a", 5), {"b", 9}, {"c", 1}}) {
    Spec spec = chain_spec(id, 1'000);
    std::tie(spec.attached, spec.stages[0].program, spec.priority) = std::tuple(true, "p", priority);
    spec.stages[0].on = {kEdgeA, kEdgeB};
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    planner.set_open(node_part(kEdgeB), false);
    const Put put{.spec = share(spec), .grants = std::get<job_pool::Grants>(planner.plan(spec))};
    ASSERT_FALSE(leader.apply({Decide{.steps = {put}, .plant_version = 1}}).again);
    start(id);
  }
  hear(kEdgeA, 0.3, 1);
  live_for(5 * kSecond);
  for (const char* id : {"a", "b", "c"}) EXPECT_EQ(grants(id), on(kEdgeA));

  hear(kEdgeA, 0.45, 2);
  live_for(5 * kSecond);
  EXPECT_EQ(grants("b"), on(kEdgeB));
  for (const char* id : {"a", "c"}) EXPECT_EQ(grants(id), on(kEdgeA));

  // With no other place they stay, until one has time for them.
  hear(kEdgeB, 0.6, 1);
  hear(kEdgeA, 0.6, 3);
  live_for(10 * kSecond);
  const std::size_t jobs = leader.jobs;
  live_for(30 * kSecond);
  EXPECT_EQ(leader.jobs, jobs);
  EXPECT_EQ(grants("a"), on(kEdgeA));
  hear(kEdgeB, 0.1, 1);
  live_for(5 * kSecond);
  EXPECT_EQ(grants("a"), on(kEdgeB));
  EXPECT_EQ(grants("c"), on(kEdgeA));
}

TEST_F(Healing, AChainThatIsNoWorseOffStaysAndNothingIsSearchedAtRest) {
  run_on(kEdgeA, "c", 5);
  fail(kEdgeA);
  const Revision revision = ledger.tables().revision;
  judge(kEdgeA, Condition::healthy);
  live_for(5 * kSecond);
  const std::size_t jobs = leader.jobs;
  live_for(30 * kSecond);
  EXPECT_EQ(ledger.tables().revision, revision);
  EXPECT_EQ(leader.jobs, jobs);
}

TEST_F(Healing, AChainThatNoFailureTouchedNeverYields) {
  lose_home_to_a_newcomer();
  const ChainPtr newcomer = ledger.find("newcomer");
  live_for(15 * kSecond);
  EXPECT_EQ(ledger.find("newcomer"), newcomer);
  EXPECT_EQ(state("pinned"), State::revoked);
}

TEST_F(Healing, AChainThatAFailureMovedYieldsToOneThatWasRevoked) {
  lose_home_to_a_refugee();
  judge(kEdgeC, Condition::healthy);
  live_for(kSecond);
  EXPECT_EQ(grants("pinned"), on(kEdgeA));
  EXPECT_EQ(state("newcomer"), State::running);
  EXPECT_EQ(purpose("newcomer"), Purpose::yield);
}

// It says `protection_missing` between the start of its new grant and that of its new fallback. After a failure,
// healing would drop its itinerary and rest for ten seconds.
TEST_F(Healing, AProtectedChainsOwnMoveIsNotTakenForAFailure) {
  run_protected("a", kEdgeA, 5);
  fail(kEdgeC);
  ASSERT_EQ(grants("a", true), on(kEdgeB));
  judge(kEdgeC, Condition::healthy);
  const ChainPtr chain = ledger.find("a");
  const Move move{.id = "a", .revision = chain->revision, .grants = grants_of(*chain), .purpose = Purpose::yield};
  ASSERT_EQ(leader.apply({Decide{.plant_version = 1, .moves = {move}}}).statuses.size(), 1U);
  live_for(kSecond);
  const std::size_t jobs = leader.jobs;
  live_for(2 * kSecond);
  EXPECT_GT(leader.jobs, jobs);
}

TEST_F(Healing, ARevokedChainThatHasOtherRoomDoesNotWaitLongForItsHome) {
  run_readmitted("c", kEdgeA, 5, {kEdgeA, kEdgeB});
  run_on(kEdgeB, "brief", 5);
  fail(kEdgeA);
  Spec slow = chain_spec("slow");
  slow.stages.front().program = "large";
  slow.stages.front().startup_us = 20 * kSecond;
  run_as(slow, kEdgeC);
  judge(kEdgeA, Condition::healthy);
  judge_and_mend(kEdgeC, Condition::failed, ledger.tables().time_us);
  start("slow");
  judge(kEdgeC, Condition::healthy);
  for (int tick = 0; tick < 60; ++tick) {
    while (leader.plan()) leader.commit();
    leader.pass(50 * kMillisecond);
    if (tick == 10) retire("brief");
  }
  ASSERT_EQ(grants("slow").front(), std::pair(kEdgeC, Phase::installing));
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}}));
}

TEST_F(Healing, NoChainYieldsOntoACordonedNode) {
  lose_home_to_a_refugee();
  leader.apply({SetMode{{node_part(kEdgeC)}, Mode::cordoned}});
  judge(kEdgeC, Condition::healthy);
  live_for(15 * kSecond);
  EXPECT_EQ(state("pinned"), State::revoked);
  leader.apply({SetMode{{node_part(kEdgeC)}, Mode::open}});
  live_for(kSecond);
  EXPECT_EQ(grants("pinned"), on(kEdgeA));
  EXPECT_EQ(grants("newcomer"), on(kEdgeC));
}

TEST_F(Healing, AChainWithATimedChangeDoesNotYield) {
  lose_home_to_a_refugee();
  judge(kEdgeC, Condition::healthy);
  const Micros at_us = ledger.tables().time_us + 60 * kSecond;
  leader.apply({Decide{.steps = {Retire{"newcomer"}}, .plant_version = 1, .at = Instant{at_us, at_us}}});
  ASSERT_TRUE(ledger.find("newcomer")->timed);
  live_for(15 * kSecond);
  EXPECT_EQ(grants("newcomer"), on(kEdgeA));
}

TEST_F(Healing, AHigherPriorityIsReadmittedIntoTheHomeOfALowerOne) {
  run_readmitted("low", kEdgeA, 1);
  run_readmitted("high", kEdgeB, 8);
  run_on(kEdgeC, "c", 0);
  fail(kEdgeA);
  fail(kEdgeB);
  judge(kEdgeA, Condition::healthy);
  live_for(kSecond);
  EXPECT_EQ(grants("high"), on(kEdgeA));
  EXPECT_EQ(state("low"), State::revoked);
}

// A chain that came home to both would lose the first, and might be sent home again for ever.
TEST_F(Healing, AFallbackThatIsBeingReplacedIsNoPartOfAHome) {
  run_protected("a", kEdgeA, 5);
  Chain before = *ledger.find("a");
  Holding& newer = before.grants.emplace_back(Holding(before.grants.back()));
  ++newer.id;
  newer.grant = std::make_shared<const Grant>(*newer.grant);
  Chain after = before;
  after.protection_missing = true;
  note_home(before, after);
  EXPECT_THAT(after.home, ::testing::ElementsAre(before.grants.front().grant, newer.grant));
}

TEST_F(Healing, AHomeOutlastsASnapshotButNotANewSpec) {
  run_on(kEdgeA, "c", 5);
  const GrantPtr first = ledger.find("c")->grants.front().grant;
  fail(kEdgeA);
  EXPECT_THAT(Ledger(decode_tables(encode_tables(ledger.tables()))).find("c")->home,
              ::testing::ElementsAre(::testing::Pointee(*first)));
  Spec edited = *ledger.find("c")->spec;
  edited.priority = 6;
  leader.apply(
      {Decide{.steps = {Put{.spec = share(edited), .keeps = present_grants(*ledger.find("c"))}}, .plant_version = 1}});
  EXPECT_TRUE(ledger.find("c")->home.empty());
}

}  // namespace
}  // namespace hollowmere::repair
