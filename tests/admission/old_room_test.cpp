// The room that is kept during a changeover's trial, in case that is taken back.

#include "ledger/changes/old_room.h"
#include "admission/plant_change.h"
#include "admission/starts.h"
#include "bench.h"
#include "support/obedient_agents.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;
using ledger::Put;
using ledger::Retire;

// kEdgeA has 8,000 MB. Attached chains run on kEdgeB.
class KeptRoom : public ::testing::Test, protected Bench {
 protected:
  explicit KeptRoom(Layout layout = small_layout()) : Bench(tables(std::move(layout))) {
    for (const char* program : {"v1", "v2"}) attach(kEdgeB, ProgramRole::stage, program);
  }
  static ledger::Tables tables(Layout layout) {
    layout.nodes[kEdgeA].memory_mb = 8'000;
    ledger::Tables tables = ledger::genesis(std::make_shared<const Plant>(layout), 1, true);
    tables.programs = std::make_shared<const AttachedPrograms>();
    return tables;
  }
  static Put simulated(const std::string& id, std::int32_t wcet_us, std::vector<NodeIndex> on, int memory_mb = 0) {
    Spec spec = chain_spec(id, wcet_us);
    spec.stages[0].on = std::move(on);
    spec.stages[0].program = id;
    spec.stages[0].memory_mb = memory_mb;
    return {share(spec)};
  }
  static Put attached(const std::string& id, const char* program) {
    Spec spec = chain_spec(id, 1'000);
    spec.attached = true;
    spec.stages[0].on = {kEdgeB};
    spec.stages[0].program = program;
    return {share(spec)};
  }

  void attach(NodeIndex node, ProgramRole role, const std::string& name) {
    leader.apply({ledger::SetHealth{.programs = {{node, role, name, 1}}}});
  }
  void settle_without_frames() {
    for (int round = 0; round < 3; ++round) {
      start_all();
      for (const ChainPtr& chain : ledger.unconfirmed_chains())
        leader.apply({ledger::Confirm{chain->id(), chain->order, chain->unconfirmed}});
      leader.pass(200 * kMillisecond);
    }
  }
  // The agents have yet to hear of it.
  ledger::Outcome decide(ledger::Decide asked) {
    Request request{.decide = std::move(asked)};
    read_ledger(ledger, request);
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    for (const GrantPtr& grant : ledger::grants_of(ledger.tables().nominations)) planner.book(grant);
    job_pool::Progress progress;
    plan_request(planner, request, progress);
    return leader.apply({std::move(request.decide)});
  }
  bool admits(ledger::Decide asked) {
    const ledger::Outcome outcome = decide(std::move(asked));
    EXPECT_FALSE(outcome.again);
    settle_without_frames();
    return !outcome.refusal;
  }
  void run_attached(const std::string& id) {
    attach(kCamera, ProgramRole::source, id);
    attach(kPlc, ProgramRole::sink, id);
    ASSERT_TRUE(admits({{attached(id, "v1")}}));
    obey(
        ledger, id, 0, [&](const ledger::Command& command) { leader.apply(command); },
        [&](Micros us) { leader.pass(us); });
    ASSERT_EQ(ledger.find(id)->state, State::running);
  }
  void begin_trial(const std::string& id, std::vector<ledger::Step> steps) {
    steps.emplace_back(attached(id, "v2"));
    ASSERT_TRUE(admits({.steps = std::move(steps), .changeover = true}));
    ASSERT_EQ(ledger.find_change(ledger.find(id)->last_change)->state, ChangeState::trial);
  }

  // Two programs of 3,000 MB are replaced. However the trials end, 2,000 MB are free.
  bool has_spare_memory(bool in_one_changeover) {
    for (const std::string id : {"a", "b"}) {
      run_attached(id);
      EXPECT_TRUE(admits({{simulated("former-" + id, 1'000, {kEdgeA}, 3'000)}}));
    }
    std::vector<ledger::Step> steps;
    for (const std::string id : {"a", "b"}) {
      steps.insert(steps.end(), {Retire{"former-" + id}, simulated("next-" + id, 1'000, {kEdgeA}, 3'000)});
      if (!in_one_changeover || id == "b") begin_trial(id, std::exchange(steps, {}));
    }
    return admits({{simulated("small", 1'000, {kEdgeA}, 100)}});
  }

  bool is_taken_back(bool drains) {
    run_attached("c");
    EXPECT_TRUE(admits({{simulated("old", 6'000, {kEdgeA})}}));
    EXPECT_TRUE(admits({{simulated("guest", 6'000, {kEdgeA, kEdgeC})}}));
    begin_trial("c", {Retire{"old"}});
    EXPECT_FALSE(admits({{simulated("thief", 6'000, {kEdgeA})}}));
    if (drains) leader.apply({ledger::SetMode{{node_part(kEdgeC)}, Mode::draining}});
    leader.mend();
    start_all();
    const ChainPtr tried = ledger.find("c");
    const GrantId grant = std::ranges::max(tried->grants, {}, &Holding::id).id;
    leader.apply({ledger::Checked{"c", grant, {Check::stage, 0}, Finding::failed, "v2 failed"}});
    settle_without_frames();
    return ledger.find("old")->state == State::running;
  }

  // The changeover reuses 3,000 of the 6,000 MB of the chain that it retires.
  void reuse_half_of_the_memory() {
    run_attached("c");
    ASSERT_TRUE(admits({{simulated("old", 1'000, {kEdgeA}, 6'000)}}));
    begin_trial("c", {Retire{"old"}, simulated("new", 1'000, {kEdgeA}, 3'000)});
  }
  // The lane has room for 10 ms. Gives the grant that the retired chain had.
  GrantPtr reuse_a_part_of_the_lane() {
    run_attached("c");
    EXPECT_TRUE(admits({{simulated("old", 9'000, {kEdgeA})}}));
    GrantPtr grant = ledger.find("old")->grants.front().grant;
    begin_trial("c", {Retire{"old"}, simulated("new", 2'000, {kEdgeA})});
    EXPECT_TRUE(ledger.find("old")->grants.empty());
    return grant;
  }
  bool runs_after_a_cancel() {
    leader.apply({ledger::Cancel{.change = ledger.find("c")->last_change}});
    settle_without_frames();
    settle_without_frames();
    return ledger.find("old")->state == State::running;
  }
  bool admits_memory(int memory_mb) { return admits({{simulated("other", 1'000, {kEdgeA}, memory_mb)}}); }
};

TEST_F(KeptRoom, WhatTheChangeoverHasNotReusedIsKeptUntilTheCommit) {
  reuse_half_of_the_memory();
  EXPECT_FALSE(admits_memory(2'001));
  leader.apply({ledger::Commit{ledger.find("c")->last_change}});
  EXPECT_TRUE(admits_memory(5'000));
}

TEST_F(KeptRoom, WhatTheChangeoverHasNotReusedIsThereAfterAnAbort) {
  reuse_half_of_the_memory();
  EXPECT_FALSE(admits({{simulated("old", 1'000, {kEdgeA}, 7'000)}}));
  EXPECT_FALSE(admits_memory(2'001));
  EXPECT_TRUE(admits_memory(2'000));
  leader.apply({ledger::Cancel{.change = ledger.find("c")->last_change}});
  settle_without_frames();
  leader.mend();
  settle_without_frames();
  EXPECT_EQ(ledger.find("old")->state, State::running);
  EXPECT_FALSE(ledger.find("old")->old_room);
}

TEST_F(KeptRoom, AnAbortGivesBackTheOldGrantWithNoPlanner) {
  const GrantPtr before = reuse_a_part_of_the_lane();
  EXPECT_TRUE(runs_after_a_cancel());
  EXPECT_EQ(*ledger.find("old")->grants.front().grant, *before);
}

TEST_F(KeptRoom, AChainComesBackWithoutAFallbackThatItCannotHave) {
  run_attached("c");
  Spec spec = *simulated("old", 9'000, {kEdgeA, kEdgeC}).spec;
  spec.protection = Protection::edge;
  ASSERT_TRUE(admits({{Put{share(spec)}}}));
  ASSERT_EQ(ledger.find("old")->grants.size(), 2U);
  const GrantPtr before = ledger.find("old")->grants.front().grant;
  const bool is_on_a = uses(ledger.plant(), *before, node_part(kEdgeA));
  begin_trial("c", {Retire{"old"}, simulated("new", 2'000, {is_on_a ? kEdgeA : kEdgeC})});
  leader.apply({ledger::SetMode{{node_part(is_on_a ? kEdgeC : kEdgeA)}, Mode::draining}});
  ASSERT_TRUE(runs_after_a_cancel());
  EXPECT_EQ(*ledger.find("old")->grants.front().grant, *before);
}

// A chain's grants share their slots, so the new one would fit beside the successor, and stay when that goes.
TEST_F(KeptRoom, ALaterSpecOfTheSuccessorDoesNotKeepItsSlots) {
  reuse_a_part_of_the_lane();
  const Instant later{ledger.tables().time_us / kSecond * kSecond + 60 * kSecond, 1};
  EXPECT_FALSE(admits({.steps = {simulated("new", 1'500, {kEdgeA})}, .changeover = true, .at = later}));
  EXPECT_TRUE(admits({.steps = {simulated("new", 1'500, {kEdgeC})}, .changeover = true, .at = later}));
  EXPECT_TRUE(runs_after_a_cancel());
}

TEST_F(KeptRoom, NorDoesTheSuccessorIfItIsPutAgainWhileItDrains) {
  reuse_a_part_of_the_lane();
  leader.apply({ledger::Cancel{.change = ledger.find("c")->last_change}});
  EXPECT_FALSE(admits({{simulated("new", 2'000, {kEdgeA})}}));
  settle_without_frames();
  EXPECT_EQ(ledger.find("old")->state, State::running);
}

TEST_F(KeptRoom, N622NoNewcomerTakesASeatInTheSuccessorsBatch) {
  const auto batched = [](const std::string& id) {
    Spec spec = *simulated(id, 5'000, {kEdgeA}).spec;
    spec.stages[0].program = "shared";
    spec.stages[0].batch_us = {5'000, 5'000};
    return Put{share(spec)};
  };
  run_attached("c");
  ASSERT_TRUE(admits({{simulated("old", 9'000, {kEdgeA})}}));
  begin_trial("c", {Retire{"old"}, batched("new")});
  EXPECT_FALSE(admits({{batched("thief")}}));
  EXPECT_TRUE(runs_after_a_cancel());
}

// A changeover that was converted from release 0.4.0 has no old room either.
TEST_F(KeptRoom, N1542AChainWhoseOldRoomIsGoneIsRevokedAfterTheAbort) {
  reuse_a_part_of_the_lane();
  leader.apply({ledger::SetMode{{node_part(kEdgeA)}, Mode::draining}});
  EXPECT_FALSE(runs_after_a_cancel());
  leader.mend();
  EXPECT_EQ(ledger.find("old")->state, State::revoked);
}

TEST_F(KeptRoom, ADrainTakesNoneOfIt) {
  reuse_a_part_of_the_lane();
  ASSERT_TRUE(admits({{simulated("guest", 4'500, {kEdgeA, kEdgeC})}}));
  leader.apply({ledger::SetMode{{node_part(kEdgeC)}, Mode::draining}});
  leader.mend();
  EXPECT_TRUE(runs_after_a_cancel());
}

TEST_F(KeptRoom, NorDoesARepair) {
  reuse_a_part_of_the_lane();
  ASSERT_TRUE(admits({{simulated("guest", 4'500, {kEdgeA, kEdgeC})}}));
  leader.apply({ledger::SetHealth{{{node_part(kEdgeC), Condition::failed, ledger.tables().time_us}}}});
  leader.mend();
  EXPECT_TRUE(runs_after_a_cancel());
}

TEST_F(KeptRoom, ItOutlastsAChangeOfThePlant) {
  reuse_a_part_of_the_lane();
  Layout layout = ledger.plant().layout();
  layout.nodes[kEdgeC].memory_mb = 100;
  ASSERT_FALSE(leader.apply({std::get<ledger::SetPlant>(change_plant(ledger.tables(), layout))}).refusal);
  EXPECT_FALSE(admits({{simulated("thief", 4'500, {kEdgeA})}}));
  EXPECT_TRUE(runs_after_a_cancel());
}

// N1536
TEST_F(KeptRoom, NoPlantIsTakenThatCouldNoLongerRunThatGrant) {
  reuse_half_of_the_memory();
  Layout layout = ledger.plant().layout();
  layout.nodes[kEdgeA].memory_mb = 4'000;
  EXPECT_THAT(std::get<RefusalPtr>(change_plant(ledger.tables(), layout))->chains, ::testing::ElementsAre("old"));
  EXPECT_TRUE(runs_after_a_cancel());
}

TEST_F(KeptRoom, NoLaterChainKeepsTheNewProgramInItsMemory) {
  reuse_half_of_the_memory();
  Spec sharer = *simulated("sharer", 1'000, {kEdgeA}, 3'000).spec;
  sharer.stages[0].program = "new";
  EXPECT_FALSE(admits({{Put{share(sharer)}}}));
  EXPECT_TRUE(runs_after_a_cancel());
}

TEST_F(KeptRoom, ItOutlastsARestore) {
  reuse_half_of_the_memory();
  ledger::Tables restored = ledger::decode_tables(ledger::encode_tables(ledger.tables(), ledger::Form::backup));
  ledger::begin_epoch(restored, 2, 1'000);
  EXPECT_EQ(ledger::Ledger(std::move(restored)).occupancy().programs().used_mb(kEdgeA), 6'000);
}

TEST_F(KeptRoom, WhatANewChainGivesUpBeforeTheAbortIsKeptToo) {
  reuse_half_of_the_memory();
  ASSERT_TRUE(admits({{Retire{"new"}}}));
  ASSERT_TRUE(ledger.find("new")->grants.empty());
  EXPECT_FALSE(admits_memory(2'001));
  EXPECT_TRUE(runs_after_a_cancel());
}

TEST_F(KeptRoom, ASupersedingChangeGetsTheRestAndKeepsWhatItLeaves) {
  reuse_half_of_the_memory();
  begin_trial("c",
              {Retire{"old"}, simulated("new", 1'000, {kEdgeA}, 3'000), simulated("more", 1'000, {kEdgeA}, 2'500)});
  EXPECT_FALSE(admits_memory(2'001));
  EXPECT_TRUE(admits_memory(2'000));
}

TEST_F(KeptRoom, ARetireThatHoldsFreesTheRest) {
  reuse_half_of_the_memory();
  EXPECT_FALSE(admits_memory(5'000));
  EXPECT_TRUE(admits({{Retire{"old"}}}));
  EXPECT_TRUE(admits_memory(5'000));
}

TEST_F(KeptRoom, N1505APutSupersedesAnotherWhileItsChainHasOldRoom) {
  reuse_a_part_of_the_lane();
  leader.apply({ledger::Cancel{.change = ledger.find("c")->last_change}});
  const ChangeId first = decide({{simulated("old", 1'000, {kEdgeC})}}).changes.at(0);
  ASSERT_TRUE(ledger.find("old")->old_room);
  EXPECT_TRUE(admits({{simulated("old", 2'000, {kEdgeC})}}));
  EXPECT_EQ(ledger.find_change(first)->state, ChangeState::aborted);
  EXPECT_EQ(ledger.find("old")->state, State::running);
}

TEST_F(KeptRoom, N1506ARetireAndAPutOfOneChainUseItOnce) {
  reuse_a_part_of_the_lane();
  EXPECT_TRUE(admits({.steps = {Retire{"old"}, simulated("old", 9'000, {kEdgeA}), Retire{"new"}, attached("c", "v1")},
                      .changeover = true}));
  EXPECT_EQ(ledger.find("old")->state, State::running);
  EXPECT_THAT(faults(), ::testing::IsEmpty());
}

TEST_F(KeptRoom, N1540ACordonDoesNotKeepAChainFromIt) {
  reuse_a_part_of_the_lane();
  leader.apply({ledger::SetMode{{node_part(kEdgeA)}, Mode::cordoned}});
  EXPECT_TRUE(runs_after_a_cancel());
}

TEST_F(KeptRoom, N1541TheOldSpecGetsItBackWhileANewerOneLoads) {
  const GrantPtr before = reuse_a_part_of_the_lane();
  leader.apply({ledger::Cancel{.change = ledger.find("c")->last_change}});
  EXPECT_TRUE(decide({{simulated("old", 4'000, {kEdgeA})}}).refusal);
  ASSERT_FALSE(decide({{simulated("old", 1'000, {kEdgeC})}}).refusal);
  for (const ChainPtr& chain : ledger.unconfirmed_chains())
    leader.apply({ledger::Confirm{chain->id(), chain->order, chain->unconfirmed}});
  leader.pass(kSecond);
  EXPECT_THAT(grants_of(ledger.find("old")->committed()), ::testing::ElementsAre(before));
}

TEST_F(KeptRoom, N1534AStandbyOrAFallbackThatAChangeoverDropsKeepsItsRoomUntilTheCommit) {
  run_attached("c");
  for (const bool is_standby : {true, false}) {
    const Put plain = simulated("old", 6'000, {kEdgeA, kEdgeC});
    Spec guarded = *plain.spec;
    guarded.standby = is_standby;
    guarded.protection = is_standby ? Protection::none : Protection::edge;
    ASSERT_TRUE(admits({{Put{share(guarded)}}}));
    begin_trial("c", {plain});
    ASSERT_FALSE(admits({{simulated("thief", 6'000, {kEdgeA, kEdgeC})}}));
    EXPECT_TRUE(runs_after_a_cancel());
    EXPECT_EQ(ledger.find("old")->grants.size(), 2U);
    ASSERT_TRUE(admits({{Retire{"old"}}}));
  }
}

TEST_F(KeptRoom, N1715ACorrectionKeepsARetiredChainOnlyIfThatGetsItsRoomBack) {
  reuse_a_part_of_the_lane();
  const Put old = simulated("old", 9'000, {kEdgeA});
  ASSERT_FALSE(admits({.steps = {old, simulated("new", 2'000, {kEdgeA}), attached("c", "v2")}, .changeover = true}));
  EXPECT_TRUE(admits({.steps = {old, Retire{"new"}, attached("c", "v2")}, .changeover = true}));
  EXPECT_EQ(ledger.find("old")->state, State::running);
}

TEST_F(KeptRoom, N1716AnEditPassesToACorrectionThatInterrupts) {
  ASSERT_TRUE(admits({{simulated("big", 4'000, {kEdgeA}, 5'000)}}));
  const Put loading = simulated("weld", 1'000, {kEdgeC});
  decide({{loading}});
  Spec edited = *loading.spec;
  edited.priority = 9;
  decide({.steps = {Put{share(edited)}, simulated("big", 1'000, {kEdgeB})}, .changeover = true});
  Spec swapped = *simulated("big", 4'000, {kEdgeA}, 5'000).spec;
  swapped.stages[0].program = "another";
  ASSERT_TRUE(
      admits({.steps = {Put{share(edited)}, Put{.spec = share(swapped), .interrupt = true}}, .changeover = true}));
  EXPECT_EQ(ledger.find_change(ledger.find("big")->last_change)->state, ChangeState::committed);
  EXPECT_EQ(ledger.find("weld")->spec->priority, 9);
}

TEST_F(KeptRoom, N1717TheMemoryOfAProgramIsKeptWhenItsLastOtherUserGoes) {
  run_attached("c");
  Spec mate = *simulated("mate", 1'000, {kEdgeA}, 6'000).spec;
  mate.stages[0].program = "old";
  ASSERT_TRUE(admits({{simulated("old", 6'000, {kEdgeA}, 6'000)}}));
  ASSERT_TRUE(admits({{Put{share(mate)}}}));
  begin_trial("c", {Retire{"old"}, simulated("new", 6'000, {kEdgeA})});
  ASSERT_TRUE(admits({{Retire{"mate"}}}));
  EXPECT_FALSE(admits_memory(6'000));
  EXPECT_TRUE(runs_after_a_cancel());
}

TEST_F(KeptRoom, N1718AChainThatLosesOneOfTwoCopiesGetsBothBack) {
  run_attached("c");
  Spec pair = *simulated("old", 9'000, {kEdgeA, kEdgeC}).spec;
  pair.standby = true;
  ASSERT_TRUE(admits({{Put{share(pair)}}}));
  begin_trial("c", {Retire{"old"}, simulated("new", 2'000, {kEdgeA})});
  EXPECT_FALSE(admits({{simulated("thief", 3'000, {kEdgeA})}}));
  EXPECT_TRUE(runs_after_a_cancel());
  EXPECT_EQ(ledger.find("old")->grants.size(), 2U);
}

TEST_F(KeptRoom, N1723ACancelledRetireIsNoFailureOfThePutBeforeIt) {
  run_attached("c");
  Result retried{.status = decide({{simulated("old", 1'000, {kEdgeA})}}).statuses.at(0)};
  settle_without_frames();
  begin_trial("c", {Retire{"old"}});
  ASSERT_TRUE(runs_after_a_cancel());
  EXPECT_TRUE(follow(ledger.find("old"), retried));
  EXPECT_EQ(retried.refusal, nullptr);
}

// The camera of "c" has its turn 4 s before each release.
class SlowCamera : public KeptRoom {
 protected:
  static constexpr std::int32_t kPeriod = 4'000'000;
  static constexpr Instant kAt{10 * Micros{kPeriod}, 1};

  SlowCamera() : KeptRoom(slow_layout()) {
    attach(kCamera, ProgramRole::source, "c");
    attach(kPlc, ProgramRole::sink, "c");
    admits({{slow("v1")}});
  }
  static Layout slow_layout() {
    Layout layout = small_layout();
    layout.timing.hyperperiod_us = kPeriod;
    return layout;
  }
  static Put slow(const char* program) {
    Spec spec = *attached("c", program).spec;
    spec.period_us = kPeriod;
    return {share(spec)};
  }
  void wait_until_left(Micros left_us) { leader.pass(kAt.plant_us - left_us - ledger.tables().time_us); }
  ledger::Outcome set_time() { return decide({.steps = {slow("v2")}, .changeover = true, .at = kAt}); }
};

TEST_F(SlowCamera, N1722ATimeWhoseTurnHasBegunIsRefused) {
  wait_until_left(2 * kSecond);
  EXPECT_EQ(set_time().refusal.value()->reason, Reason::too_late);
}

TEST_F(SlowCamera, N1722AChangeThatIsReadyOnlyAfterThatTurnIsNotArmed) {
  const ChangeId id = set_time().changes.at(0);
  wait_until_left(2 * kSecond);
  start_all();
  wait_until_left(0);
  EXPECT_EQ(ledger.find_change(id)->state, ChangeState::aborted);
}

// Working the rests out again would put back the one that this takes away.
class StaleRest : public KeptRoom {
 protected:
  void SetUp() override {
    run_attached("c");
    ASSERT_TRUE(admits({{simulated("old", 9'000, {kEdgeA})}}));
    ASSERT_TRUE(admits({{simulated("other", 1'000, {kEdgeC})}}));
    decide({.steps = {Retire{"old"}, simulated("new", 2'000, {kEdgeA}), attached("c", "v2")}, .changeover = true});
    ledger::Tables tables = ledger::decode_tables(ledger::encode_tables(ledger.tables()));
    for (std::size_t at = 0; at < tables.chains.end_position(); ++at) {
      if (!tables.chains[at] || !tables.chains[at]->old_room) continue;
      Chain chain = *tables.chains[at];
      chain.old_room = std::make_shared<const OldRoom>(OldRoom{(*chain.old_room)->change, (*chain.old_room)->grants});
      tables.chains.edit(at) = std::make_shared<const Chain>(std::move(chain));
    }
    copy.emplace(std::move(tables));
  }
  bool is_worked_out() { return !copy->find("old")->old_room.value()->rest.empty(); }

  std::optional<ledger::Ledger> copy;
};

TEST_F(StaleRest, N1507IsNotWorkedOutForAChainOutsideItsChange) {
  ASSERT_FALSE(copy->apply({ledger::Decide{{Retire{"other"}}}}).refusal);
  EXPECT_FALSE(is_worked_out());
}

TEST_F(StaleRest, N1507IsWorkedOutOnceForTheRetiresOfAnEntry) {
  ASSERT_FALSE(copy->apply({ledger::Decide{{Retire{"new"}}}}, true).refusal);
  ASSERT_TRUE(copy->find("new")->grants.empty());
  EXPECT_FALSE(is_worked_out());
  copy->apply({ledger::Decide{{Retire{"other"}}}});
  EXPECT_TRUE(is_worked_out());
}

class KeptRate : public KeptRoom {
 protected:
  KeptRate() : KeptRoom(passive_layout()) {}
  static Layout passive_layout() {
    Layout layout = small_layout();
    layout.nodes[kSwitch].passive = true;
    layout.nodes[kSwitch].buffer_bytes = 10'000'000;
    return layout;
  }
  // The camera's cable carries 1,250 kB in a period.
  static Put sending(const std::string& id, std::int32_t kilobytes, NodeIndex edge) {
    Spec spec = *simulated(id, 1'000, {edge}).spec;
    spec.bytes = 1'000 * kilobytes;
    return {share(spec)};
  }
};

TEST_F(KeptRate, AcrossAPassiveSwitch) {
  run_attached("c");
  ASSERT_TRUE(admits({{sending("old", 800, kEdgeA)}}));
  begin_trial("c", {Retire{"old"}, sending("new", 400, kEdgeC)});
  ASSERT_TRUE(ledger.find("old")->grants.empty());
  EXPECT_FALSE(admits({{sending("thief", 400, kEdgeC)}}));
  EXPECT_TRUE(runs_after_a_cancel());
}

class KeptQueue : public KeptRate, public ::testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(OfAListAndOfATotal, KeptQueue, ::testing::Bool());

// The old grant's proof allows for no frame ahead of its own, and the others' for any number.
TEST_P(KeptQueue, NoNewcomerLengthensAQueueThatIsTooLongForTheOldGrantAlready) {
  std::vector<GrantPtr> grants;
  Occupancy occupancy(ledger.tables().plant);
  for (const std::string id : {"old", "new", "thief"}) {
    Grant grant = *grants_for(*sending(id, 10, kEdgeA).spec).at(0);
    grant.hops.resize(2);
    for (Hop& hop : grant.hops) hop.queue_us = GetParam() ? kMaxQueueUs : 0;
    for (std::uint16_t& queue_us = grant.hops[0].queue_us = id == "old" ? 1 : kMaxQueueUs;; ++queue_us) {
      const bool fits = occupancy.book(std::make_shared<const Grant>(grant));
      occupancy.release(grant);
      if (fits) break;
      ASSERT_LT(queue_us, kMaxQueueUs);
    }
    grants.push_back(std::make_shared<const Grant>(grant));
  }
  ASSERT_TRUE(occupancy.book(grants[1]));
  OldRoom room{1, {grants[0]}};
  ledger::work_out_rests(occupancy, ledger.plant(), {&room, 1}, {&grants[1], 1});
  for (const GrantPtr& rest : room.rest) EXPECT_TRUE(occupancy.book(rest));
  EXPECT_FALSE(occupancy.book(grants[2]));
}

TEST_F(KeptRoom, LetsARetiredChainComeBack) { EXPECT_TRUE(is_taken_back(false)); }

TEST_F(KeptRoom, AlsoAfterADrain) { EXPECT_TRUE(is_taken_back(true)); }

TEST_F(KeptRoom, CountsOnceIfItsChangeoverHasReusedIt) { EXPECT_TRUE(has_spare_memory(true)); }

TEST_F(KeptRoom, AlsoIfTwoChangeoversHave) { EXPECT_TRUE(has_spare_memory(false)); }

}  // namespace
}  // namespace hollowmere::admission
