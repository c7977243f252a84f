#include "fixture.h"
#include "model/plant_change.h"

namespace hollowmere::ledger {
namespace {

class Failure : public LedgerTest {
 protected:
  void run_with_standby() {
    Spec spec = chain_spec("c");
    spec.standby = true;
    apply(request(Put{.spec = share(spec), .grants = {grant_on(kEdgeA), grant_on(kEdgeB)}}));
    start("c");
  }

  void rescue_on(NodeIndex edge) {
    repair("c", {.grants = {grant_on(edge)}});
    start("c");
  }
};

TEST_F(Failure, ASuspectPathGetsASecondGrantAndLosesTheFirstOnlyWhenItHasFailed) {
  run("c", kEdgeA);
  run("bystander", kEdgeC);
  const ChainPtr bystander = ledger.find("bystander");
  judge(kEdgeA, Condition::suspect);
  EXPECT_EQ(state("c"), State::displaced);
  EXPECT_FALSE(need("c")->is_final());

  rescue_on(kEdgeB);
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::active}, {kEdgeA, Phase::active}}));
  judge(kEdgeA, Condition::failed);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::active}}));
  EXPECT_EQ(ledger.find("bystander"), bystander);
}

TEST_F(Failure, AfterAFalseAlarmTheChainHasItsOwnGrantAgain) {
  run("c", kEdgeA);
  const ChainPtr before = ledger.find("c");
  judge(kEdgeA, Condition::suspect);
  rescue_on(kEdgeB);
  judge(kEdgeA, Condition::healthy);
  pass(kSecond);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}}));
  EXPECT_EQ(ledger.find("c")->duty, before->duty);
}

TEST_F(Failure, AChainDoesNotGoBackToAFlappingPart) {
  run("c", kEdgeA);
  judge(kEdgeA, Condition::suspect);
  rescue_on(kEdgeB);
  judge(kEdgeA, Condition::held);
  pass(kSecond);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::active}}));
}

TEST_F(Failure, OnlyAFailedPathCanBeRevokedAndThatFreesItInOneRevision) {
  run("c", kEdgeA);
  const Repair::Item revoke{.revocation = make_refusal(Reason::path_failed, "no other place")};
  for (const Condition condition : {Condition::unreachable, Condition::suspect, Condition::down}) {
    judge(kEdgeA, condition);
    repair("c", revoke);
    EXPECT_NE(state("c"), State::revoked);
  }
  judge(kEdgeA, Condition::failed);
  const Revision revision = ledger.tables().revision;
  repair("c", revoke);
  EXPECT_EQ(ledger.find("c")->revision, revision + 1);
  EXPECT_EQ(state("c"), State::revoked);
  EXPECT_EQ(grants("c"), Grants{});
  EXPECT_EQ(ledger.find("c")->trouble.value()->message, "no other place");
}

TEST_F(Failure, AnUnreachableAgentKeepsItsChainsButCannotStartOne) {
  run("c", kEdgeA);
  apply(request(put_on("new", kEdgeB)));
  apply({SetHealth{{{node_part(kEdgeA), Condition::unreachable}, {node_part(kEdgeB), Condition::unreachable}}}});
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(state("new"), State::admitted);
  EXPECT_EQ(unconfirmed_of(*ledger.find("new")), std::vector{kEdgeB});
  EXPECT_FALSE(need("new")->is_final());
}

// Its camera has taken the repair's phase, and will go on with it until it hears again.
TEST_F(Failure, ARealRepairOfAnEarlierPhaseStaysUntilItsSourceHasHeardThatItIsGivenUp) {
  Spec spec = chain_spec("c");
  spec.attached = true;
  spec.stages[0].program = "model";
  Grant late = *grant_on(kEdgeA);
  late.release_us = 1'000;
  for (Hop& hop : late.hops) ++hop.runs[0].first;
  apply({SetHealth{.programs = {{kCamera, ProgramRole::source, "c", 1},
                                {kPlc, ProgramRole::sink, "c", 1},
                                {kEdgeA, ProgramRole::stage, "model", 1},
                                {kEdgeB, ProgramRole::stage, "model", 1}}}});
  apply(request(Put{.spec = share(spec), .grants = {std::make_shared<const Grant>(late)}}));
  start("c");
  ASSERT_EQ(state("c"), State::running);
  judge(kEdgeA, Condition::suspect);
  repair("c", {.grants = {grant_on(kEdgeB)}});
  judge(kEdgeA, Condition::degraded);
  ASSERT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}, {kEdgeA, Phase::active}}));
  judge(kEdgeB, Condition::unreachable);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}, {kEdgeB, Phase::draining}}));
}

TEST_F(Failure, AChainOfWhichNothingIsHeardIsNotDisplacedBeforeItHasStarted) {
  apply(request(put_on("a", kEdgeA)));
  for (const NodeIndex node : {kSwitch, kCamera, kPlc, kEdgeA})
    apply({SetHealth{{{node_part(node), Condition::unheard}}}});
  EXPECT_EQ(state("a"), State::admitted);
  EXPECT_TRUE(ledger.find("a")->unheard);
}

TEST_F(Failure, AFalseAlarmNeitherRevokesNorRestartsAGrantThatIsStartingUp) {
  Spec spec = chain_spec("c");
  spec.stages[0].startup_us = 10 * kSecond;
  apply(request(Put{.spec = share(spec), .grants = {grant_on(kEdgeA)}}));
  start("c");
  judge(kEdgeA, Condition::failed);
  repair("c", {.grants = {grant_on(kEdgeB)}});

  judge(kEdgeB, Condition::suspect);
  EXPECT_FALSE(need("c")->is_final());
  repair("c", {.grants = {grant_on(kEdgeC)}});
  judge(kEdgeB, Condition::healthy);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}}));
}

TEST_F(Failure, ANodeThatIsRemovedAndAddedAgainIsTheOneThatSpecsName) {
  apply({Register{{kEdgeC}, "old"}});
  Layout fewer = small_layout();
  fewer.nodes.pop_back();
  fewer.links.pop_back();
  for (const Layout& wanted : {fewer, small_layout()}) {
    apply({SetPlant{edit_between(ledger.plant(), Plant(renumber(ledger.plant(), wanted))),
                    ledger.tables().plant_version}});
  }
  EXPECT_EQ(ledger.plant().find_node("edge-c"), kEdgeC);
  EXPECT_EQ(ledger.tables().health[node_part(kEdgeC)].condition, Condition::unreachable);
  EXPECT_EQ(ledger.tables().addresses[kEdgeC], "");
}

TEST_F(Failure, ARepairForASpecThatHasBeenReplacedIsDropped) {
  run("c", kEdgeA);
  const Revision first = ledger.find("c")->spec_revision;
  apply(request(put_on("c", kEdgeB, 7)));
  judge(kEdgeB, Condition::suspect);
  apply({Repair{{{.id = "c", .spec_revision = first, .grants = {grant_on(kEdgeC)}}}, 1}});
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}, {kEdgeA, Phase::active}}));
}

TEST_F(Failure, AStandbyKeepsTheChainRunningAndIsReplaced) {
  run_with_standby();
  EXPECT_FALSE(ledger.find("c")->standby_missing);
  judge(kEdgeA, Condition::failed);
  EXPECT_EQ(state("c"), State::running);
  EXPECT_TRUE(ledger.find("c")->standby_missing);
  ASSERT_TRUE(need("c")->lacks_standby);

  repair("c", {.grants = {grant_on(kEdgeC)}, .twin = need("c")->best->id});
  EXPECT_TRUE(ledger.find("c")->standby_missing);
  start("c");
  EXPECT_FALSE(ledger.find("c")->standby_missing);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::active}, {kEdgeC, Phase::active}}));
}

TEST_F(Failure, ARepairAfterAFalseAlarmDoesNotBelongToAFailureThatComesMuchLater) {
  run_with_standby();
  for (const NodeIndex edge : {kEdgeA, kEdgeB}) judge(edge, Condition::suspect);
  rescue_on(kEdgeC);
  for (const NodeIndex edge : {kEdgeA, kEdgeB}) judge(edge, Condition::held);
  pass(100 * kMillisecond);
  judge(kEdgeA, Condition::healthy);
  repair("c", {.grants = {grant_on(kEdgeA)}, .twin = need("c")->best->id});
  start("c");
  pass(kSecond);
  judge(kEdgeC, Condition::suspect, kSecond);
  ASSERT_EQ(grants("c").front(), std::pair(kEdgeA, Phase::active));
  const ChainPtr chain = ledger.find("c");
  EXPECT_EQ(chain->grants.front().repairs.value().since_us, 0);
}

TEST_F(Failure, AChainWithAStandbyRunsOnlyOnceBothGrantsDo) {
  Spec spec = chain_spec("c");
  spec.standby = true;
  apply(request(Put{.spec = share(spec), .grants = {grant_on(kEdgeA), grant_on(kEdgeB)}}));
  apply({Started{"c", ledger.find("c")->grants[1].id, 0}});
  EXPECT_EQ(state("c"), State::admitted);
  start("c");
  EXPECT_EQ(state("c"), State::running);
}

TEST_F(Failure, ADrainMakesBeforeItBreaks) {
  run("c", kEdgeA);
  apply({SetMode{{node_part(kEdgeA)}, Mode::draining}});
  ASSERT_EQ(need("c")->kind, Need::retreat);
  repair("c", {.grants = {grant_on(kEdgeB)}});
  pass(kSecond);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}, {kEdgeA, Phase::active}}));
  start("c");
  pass(kSecond);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::active}}));
  for (std::size_t index = 1; index < events.size(); ++index) EXPECT_EQ(events[index]->state, State::running);
}

TEST_F(Failure, APlantChangeIsStaleIfAGrantCameAfterItsCheck) {
  auto layout = std::make_shared<Layout>(small_layout());
  layout->links[link_to(kEdgeA)].delay_us = 50'000;
  const SetPlant change{edit_between(ledger.plant(), Plant(*layout)), 1, ledger.tables().next_grant};
  run("c", kEdgeA);
  EXPECT_TRUE(apply({change}).again);
  EXPECT_EQ(ledger.tables().plant_version, 1U);
}

}  // namespace
}  // namespace hollowmere::ledger
