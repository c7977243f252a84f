#include "base/codec.h"
#include "fixture.h"

namespace hollowmere::ledger {
namespace {

using Admission = LedgerTest;

Reason reason_of(const Outcome& outcome) { return outcome.refusal.value()->reason; }

TEST_F(Admission, TheLoserOfARaceChangesNothing) {
  EXPECT_FALSE(apply(request(put_on("first", kEdgeA))).again);
  EXPECT_TRUE(apply(request(put_on("second", kEdgeA))).again);
  EXPECT_EQ(ledger.find("second"), nullptr);
  EXPECT_FALSE(apply(request(put_on("second", kEdgeB))).again);
}

TEST_F(Admission, APlanForAnUnhealthyPartOrAnOldPlantIsMadeAgain) {
  judge(kEdgeA, Condition::suspect);
  EXPECT_TRUE(apply(request(put_on("c", kEdgeA))).again);
  EXPECT_TRUE(apply({Decide{.steps = {put_on("c", kEdgeB)}, .plant_version = 0}}).again);
}

TEST_F(Admission, ARefusalPlannedBeforeRoomWasFreedDoesNotStand) {
  run("old", kEdgeA);
  const Put refused{.spec = share(chain_spec("new")), .refusal = make_refusal(Reason::no_room, "full")};
  const Command command{Decide{.steps = {refused}, .basis = ledger.tables().openings}};
  EXPECT_EQ(reason_of(apply(command)), Reason::no_room);
  apply(request(Retire{"old"}));
  EXPECT_TRUE(apply(command).again);
}

TEST_F(Admission, N2840ALeaderWhoseTimeIsBehindNamesAFirstInstantThatIsStillToCome) {
  Tables tables = genesis(small_plant(), 1, true);
  tables.programs = std::make_shared<const AttachedPrograms>();  // none is assumed, so a new chain is held
  Ledger real(std::move(tables), kKept);
  Spec spec = chain_spec("c");
  spec.attached = true;
  spec.stages[0].program = "model";
  real.apply({SetHealth{.programs = {{kCamera, ProgramRole::source, "c", 1},
                                     {kPlc, ProgramRole::sink, "c", 1},
                                     {kEdgeA, ProgramRole::stage, "model", 1}}}});
  real.apply(request(Put{.spec = share(spec), .grants = {grant_on(kEdgeA)}}));
  ASSERT_NE(real.find("c"), nullptr);
  const Micros agents_us = real.tables().time_us + 2 * kSecond;
  real.apply({Started{"c", real.find("c")->grants.front().id, agents_us}});
  EXPECT_GT(real.find("c")->from_us, agents_us + spec.period_us);
}

TEST_F(Admission, TheFirstDecisionForAKeyStands) {
  Command command = request(put_on("c", kEdgeA));
  command.claim = make_claim("key", "put c");
  const Outcome first = apply(command);
  apply(request(Retire{"c"}));
  EXPECT_EQ(apply(command).statuses, first.statuses);
  EXPECT_EQ(state("c"), State::retired);

  command.claim = make_claim("key", "something else");
  EXPECT_EQ(reason_of(apply(command)), Reason::key_reused);
}

TEST_F(Admission, ARefusalForAKeyStandsToo) {
  Command command = request(Retire{"c"});
  command.claim = make_claim("key", "retire c");
  EXPECT_EQ(reason_of(apply(command)), Reason::not_found);
  run("c", kEdgeA);
  EXPECT_EQ(reason_of(apply(command)), Reason::not_found);
  EXPECT_EQ(state("c"), State::running);
}

TEST_F(Admission, IfMatchNamesTheChainsRevision) {
  run("c", kEdgeA);
  const Revision revision = ledger.find("c")->revision;
  EXPECT_EQ(reason_of(apply(request(Retire{"c", revision - 1}))), Reason::stale_revision);
  EXPECT_EQ(reason_of(apply(request(Retire{"c", 0}))), Reason::stale_revision);
  EXPECT_FALSE(apply(request(Retire{"c", revision})).refusal);
}

TEST_F(Admission, TheSameSpecAgainTakesNoRevision) {
  run("c", kEdgeA);
  const ChainPtr before = ledger.find("c");
  EXPECT_EQ(apply(request(put_on("c", kEdgeB))).statuses, std::vector{before});
}

TEST_F(Admission, AMoveKeepsTheOldGrantUntilTheNewOneRunsAndItHasDrained) {
  run("c", kEdgeA);
  apply(request(put_on("c", kEdgeB, 7)));
  pass(kSecond);
  EXPECT_EQ(state("c"), State::admitted);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}, {kEdgeA, Phase::active}}));

  start("c");
  const ChainPtr moved = ledger.find("c");
  EXPECT_EQ(moved->state, State::running);
  EXPECT_EQ(moved->grants[1].stop_us, moved->grants[0].start_us);
  EXPECT_EQ(moved->duty->from_us, moved->grants[0].start_us);
  pass(40'499);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::active}, {kEdgeA, Phase::draining}}));
  pass(1);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::active}}));
}

TEST_F(Admission, ANewerPutTakesTheRoomOfAGrantThatHasNotStarted) {
  run("c", kEdgeA);
  apply(request(put_on("c", kEdgeB, 7)));
  EXPECT_FALSE(apply(request(put_on("c", kEdgeB, 8))).again);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}, {kEdgeA, Phase::active}}));
}

TEST_F(Admission, OnlyAnInterruptingMoveReusesARunningGrant) {
  run("c", kEdgeA);
  Put move = put_on("c", kEdgeA, 7);
  EXPECT_TRUE(apply(request(move)).again);
  move.interrupt = true;
  EXPECT_FALSE(apply(request(move)).again);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::installing}}));
}

TEST_F(Admission, AChangeoverFreesFirstAndStopsOnlyWhatIsInTheWay) {
  run("in-the-way", kEdgeA);
  run("aside", kEdgeB);
  const Outcome outcome = apply({Decide{{put_on("new", kEdgeA), Retire{"in-the-way"}, Retire{"aside"}}, true, {}, 1}});
  ASSERT_EQ(outcome.statuses.size(), 3U);
  EXPECT_EQ(outcome.statuses[0]->revision, outcome.revision);
  EXPECT_EQ(grants("in-the-way"), Grants{});
  EXPECT_EQ(grants("aside"), (Grants{{kEdgeB, Phase::draining}}));
}

TEST_F(Admission, AChangeoverThatDoesNotFitChangesNothing) {
  run("old", kEdgeA);
  const Revision revision = ledger.tables().revision;
  EXPECT_TRUE(apply({Decide{{Retire{"old"}, put_on("x", kEdgeA), put_on("y", kEdgeA)}, true, {}, 1}}).again);
  EXPECT_EQ(ledger.tables().revision, revision);
  EXPECT_TRUE(apply(request(put_on("x", kEdgeA))).again);
}

TEST_F(Admission, OnlyTheOldestRetiredStatusesAreForgotten) {
  for (std::size_t number = 0; number <= kKept; ++number) {
    apply(request(put_on(std::to_string(number), kEdgeA)));
    apply(request(Retire{std::to_string(number)}));
  }
  EXPECT_EQ(ledger.find("0"), nullptr);
  EXPECT_EQ(state("1"), State::retired);
}

TEST_F(Admission, AnOldChangeoverKeepsItsKeyButNotItsStatuses) {
  const auto changeover = [](int key) {
    return Command{Decide{{put_on("a", kEdgeA), put_on("b", kEdgeB)}, true, {}, 1},
                   make_claim(std::to_string(key), "both")};
  };
  const Revision made = apply(changeover(0)).revision;
  apply(changeover(1));
  Ledger copy(decode_tables(encode_tables(ledger.tables())), kKept);

  for (Ledger* replica : {&ledger, &copy}) {
    replica->apply(changeover(2));
    replica->apply(request(Retire{"a"}));
    EXPECT_EQ(replica->apply(changeover(1)).statuses.size(), 2U);
    const Outcome oldest = replica->apply(changeover(0));
    EXPECT_EQ(oldest.revision, made);
    ASSERT_TRUE(oldest.statuses.empty());
    EXPECT_EQ(oldest.refusal.value()->reason, Reason::history_gone);
    EXPECT_EQ(replica->find("a")->state, State::retired);
    for (int key = 3; key < 10; ++key) replica->apply({Refuse{*oldest.refusal}, make_claim(std::to_string(key), "")});
    replica->apply(changeover(10));
    replica->apply(changeover(11));
    EXPECT_EQ(replica->apply(changeover(10)).statuses.size(), 2U);
  }
  EXPECT_EQ(encode_tables(copy.tables()), encode_tables(ledger.tables()));
}

TEST_F(Admission, ALedgerFromASnapshotGoesOnAsTheOriginalDoes) {
  run("retired", kEdgeC);
  run("moving", kEdgeA);
  apply(request(Retire{"retired"}));
  Command keyed = request(put_on("moving", kEdgeB, 7));
  keyed.claim = make_claim("key", "move");
  apply(keyed);
  Ledger copy(decode_tables(encode_tables(*ledger.view())), kKept);

  for (Ledger* replica : {&ledger, &copy}) {
    EXPECT_TRUE(replica->apply(request(put_on("late", kEdgeC))).again);
    replica->advance(kSecond);
    replica->apply(keyed);
    EXPECT_FALSE(replica->apply(request(put_on("late", kEdgeC))).again);
  }
  EXPECT_EQ(encode_tables(copy.tables()), encode_tables(ledger.tables()));
}

TEST_F(Admission, AnOverbookedSnapshotLosesItsNewerGrantBeforeAnyDecision) {
  Tables tables = genesis(small_plant(), 1);
  for (const char* id : {"a", "b"}) {
    const SpecPtr spec = share(chain_spec(id));
    const Holding holding{tables.next_grant++, 1, spec, grant_on(kEdgeA)};
    tables.chains.push_back(std::make_shared<Chain>(Chain{{spec, {}, 1, 1, {holding}}, {++tables.revision}}));
  }
  Ledger loaded(std::move(tables));
  loaded.advance(0);
  EXPECT_EQ(loaded.find("a")->revision, 1U);
  EXPECT_EQ(loaded.find("b")->state, State::displaced);
  EXPECT_FALSE(loaded.occupancy().is_overbooked(node_resource(kEdgeA)));
}

TEST_F(Admission, ANewEpochLeavesEveryOldRevisionBehind) {
  run("c", kEdgeA);
  Tables tables = decode_tables(encode_tables(ledger.tables()));
  begin_epoch(tables, 2, 1'000'000);
  const Ledger restored(std::move(tables));
  EXPECT_GT(restored.find("c")->revision, 1'000'000U);
  EXPECT_EQ(restored.find("c")->state, State::running);
}

TEST_F(Admission, AChangeoverMayRetireAChainThatItsEarlierStepsMakeForgotten) {
  for (std::size_t number = 0; number < kKept; ++number) {
    apply(request(put_on(std::to_string(number), kEdgeA)));
    apply(request(Retire{std::to_string(number)}));
  }
  apply(request(put_on("new", kEdgeA)));
  EXPECT_EQ(apply({Decide{{Retire{"new"}, Retire{"0"}}, true, {}, 1}}).statuses.at(1)->state, State::retired);
}

}  // namespace
}  // namespace hollowmere::ledger
