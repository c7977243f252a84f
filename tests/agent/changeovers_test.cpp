// Atomic changeovers whose specs are on trial.

#include <gmock/gmock.h>

#include "admission/undoer.h"
#include "changes.h"
#include "ledger/handover.h"
#include "support/known.h"

namespace hollowmere::agent {
namespace {

using ledger::Put;
using ledger::Retire;

// "c" is attached, and "other" is simulated.
class Changeovers : public Changes {
 protected:
  Changeovers() : Changes(true) {
    carriers.answer = [this](const Carriers::Called& call) {
      if (call.program.role != Role::stage)
        return Carriers::Answer{0, call.program.name == "next" ? camera_of_next : camera};
      return Carriers::Answer{0, call.program.name == "broken" ? Cause::failed : Cause::none};
    };
    EXPECT_TRUE(put(spec_of("c")));
    EXPECT_FALSE(decide({{other(1)}}).refusal);
    run(2 * kSecond);
  }

  [[nodiscard]] Put with(const char* program, bool interrupt = false, const std::string& id = "c") const {
    Spec spec = spec_of(id);
    spec.stages[0].program = program;
    return {.spec = std::make_shared<const Spec>(std::move(spec)), .interrupt = interrupt};
  }
  [[nodiscard]] Put other(int priority) const {
    Spec spec = spec_of("other");
    spec.attached = false;
    spec.priority = priority;
    return {std::make_shared<const Spec>(std::move(spec))};
  }

  ledger::Outcome decide(ledger::Decide asked) {
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    admission::Request request{std::move(asked)};
    read_ledger(ledger, request);
    job_pool::Progress progress;
    plan_request(planner, request, progress);
    ledger::Outcome outcome = ledger.apply({std::move(request.decide)});
    EXPECT_FALSE(outcome.again);
    return outcome;
  }
  std::vector<ChainPtr> change(std::vector<ledger::Step> steps) {
    const ledger::Outcome outcome = decide({.steps = std::move(steps), .changeover = true});
    EXPECT_FALSE(outcome.refusal);
    return outcome.statuses;
  }

  // As a new leader would, which has only the snapshot.
  std::vector<ledger::Decide> undos() {
    std::vector<ledger::Decide> all;
    const ledger::Ledger restored(ledger::decode_tables(save_tables(ledger.tables())));
    for (auto& [id, write] : admission::Undoer().tend(restored, 0))
      all.push_back(std::get<ledger::Decide>(write.command.action));
    return all;
  }
  void run_and_undo() {
    run(2 * kSecond);
    for (int round = 0; round < 10; ++round) {
      for (const ledger::Decide& undo : undos()) EXPECT_FALSE(decide(undo).refusal);
      run(200 * kMillisecond);
    }
    EXPECT_THAT(ledger.tables().ways_back, testing::IsEmpty());
  }
  // It needs a camera that has no program.
  Spec put_a_waiting_spec() {
    attach(kCam, ProgramRole::source, "next");
    attach(kPlc, ProgramRole::sink, "next");
    ledger.apply({ledger::SetHealth{.programs = {{kPlc, ProgramRole::source, "c", 0}}}});
    Spec waiting = spec_of("c");
    waiting.other_sources = {{kPlc, 500}};
    change({Put{std::make_shared<const Spec>(waiting)}});
    run(kSecond);
    EXPECT_TRUE(ledger.find("c")->earlier);
    return waiting;
  }
  void expect_results_behind(const Spec& waiting) {
    EXPECT_EQ(*ledger.find("c")->spec, waiting);
    ASSERT_TRUE(ledger.find("c")->earlier);
    EXPECT_EQ(**ledger.find("c")->earlier, spec_of("c"));
    const std::size_t before = heard("c").size();
    run(kSecond);
    ASSERT_GT(heard("c").size(), before);
    EXPECT_TRUE(heard("c").back().is_intact);
  }
  Instant set_for_later(std::vector<ledger::Step> steps, int seconds = 60) {
    const Instant at{(ledger.tables().time_us / kSecond + seconds) * kSecond, 3'600 * kSecond};
    EXPECT_FALSE(decide({.steps = std::move(steps), .changeover = true, .at = at}).refusal);
    return at;
  }
  void stall_a_trial() {
    camera = Cause::nothing;
    change({with("v2"), other(2)});
    run(2 * kSecond);
    ASSERT_TRUE(ledger::has_stalled_trial(ledger.tables(), *ledger.find("c")));
  }

  std::string program() { return ledger.find("c")->spec->stages[0].program; }
  int priority() { return ledger.find("other")->spec->priority; }

  Cause camera = Cause::none;
  Cause camera_of_next = Cause::none;
};

TEST_F(Changeovers, OverAStalledTrialHaveConsecutiveRevisions) {
  for (const char* next : {"v3", "v1"}) {
    stall_a_trial();
    const std::vector<ChainPtr> statuses = change({other(3), with(next)});
    EXPECT_EQ(statuses.at(1)->revision, statuses.at(0)->revision + 1) << next;
    camera = Cause::none;
    run_and_undo();
    EXPECT_EQ(program(), next);
    EXPECT_EQ(priority(), 3);
    change({with("v1")});
    run(2 * kSecond);
  }
}

TEST_F(Changeovers, StandOnceTheirTrialsHavePassed) {
  change({with("v2"), other(2)});
  run_and_undo();
  change({with("broken")});
  run_and_undo();
  EXPECT_EQ(program(), "v2");
  EXPECT_EQ(priority(), 2);
}

TEST_F(Changeovers, AreTakenBackWhole) {
  change({Retire{"other"}, with("broken")});
  run_and_undo();
  EXPECT_EQ(program(), "v1");
  EXPECT_EQ(ledger.find("other")->state, State::running);
  expect_every_frame("c");
}

TEST_F(Changeovers, LeaveAChainThatSomebodyHasChangedSince) {
  change({with("broken"), other(2)});
  change({other(3)});
  run_and_undo();
  EXPECT_EQ(priority(), 3);
}

TEST_F(Changeovers, LeaveAChainThatSomebodyAsksForWhileTheUndoIsOnItsWay) {
  change({with("broken"), other(2)});
  run(2 * kSecond);
  const ledger::Decide undo = undos().at(0);
  change({other(2)});
  EXPECT_TRUE(decide(undo).refusal);
  run_and_undo();
  EXPECT_EQ(priority(), 2);
}

TEST_F(Changeovers, GoBackToAConfirmedSpecThatHadYetToRun) {
  attach(kCam, ProgramRole::source, "next");
  attach(kPlc, ProgramRole::sink, "next");
  change({with("v2")});
  Spec edited = *with("v2").spec;
  ++edited.priority;
  change({Retire{"other"}, Put{std::make_shared<const Spec>(edited)}, with("broken", false, "next")});
  run_and_undo();
  EXPECT_EQ(ledger.find("other")->state, State::running);
  EXPECT_EQ(*ledger.find("c")->spec, *with("v2").spec);
}

TEST_F(Changeovers, BringBackTheSpecThatRanBehindAWaitingOne) {
  const Spec waiting = put_a_waiting_spec();
  change({Retire{"c"}, with("broken", false, "next")});
  run_and_undo();
  expect_results_behind(waiting);
}

TEST_F(Changeovers, TakeTheFramesFromTheirModelThoughAPutWasWaiting) {
  const Spec waiting = put_a_waiting_spec();
  camera_of_next = Cause::nothing;
  change({with("v2"), Retire{"other"}, with("broken", false, "next")});
  run(400 * kMillisecond);
  ASSERT_EQ(ledger.find("c")->state, State::running);
  camera_of_next = Cause::none;
  run_and_undo();
  expect_results_behind(waiting);
}

TEST_F(Changeovers, GiveTheChainThatFailedItsWaitingSpecBack) {
  const Spec waiting = put_a_waiting_spec();
  change({with("broken"), other(2)});
  run_and_undo();
  expect_results_behind(waiting);
}

TEST_F(Changeovers, LeaveOutAWaitingSpecThatSomebodyHasReplacedSince) {
  put_a_waiting_spec();
  change({Retire{"c"}, with("broken", false, "next")});
  run(2 * kSecond);
  EXPECT_FALSE(decide(undos().at(0)).refusal);
  run(kSecond);
  const ledger::Decide sequel = undos().at(0);
  change({with("v1")});
  EXPECT_TRUE(decide(sequel).refusal);
  run_and_undo();
  EXPECT_EQ(*ledger.find("c")->spec, spec_of("c"));
}

TEST_F(Changeovers, SetTheTimedChangesAgainThatTheyHaveEnded) {
  Spec added = *other(1).spec;
  added.id = "added";
  const Instant at = set_for_later({other(4), Put{std::make_shared<const Spec>(added)}});
  const Revision changeover = ledger.find("other")->next().changeover;
  change({Retire{"other"}, Retire{"added"}, with("broken")});
  run_and_undo();
  EXPECT_EQ(priority(), 1);
  for (const char* id : {"other", "added"}) {
    ASSERT_TRUE(ledger.find(id)->timed) << id;
    EXPECT_EQ(ledger.find(id)->next().at.plant_us, at.plant_us);
    EXPECT_EQ(ledger.find(id)->next().changeover, changeover);
  }
  EXPECT_EQ((*ledger.find("other")->next().spec)->priority, 4);
  EXPECT_TRUE(ledger.find("added")->is_waiting());
}

TEST_F(Changeovers, KeepATimedChangeToTheSpecThatRanBehindAWaitingOne) {
  const Spec waiting = put_a_waiting_spec();
  set_for_later({with("v1")});
  change({Retire{"c"}, with("broken", false, "next")});
  run_and_undo();
  expect_results_behind(waiting);
  ASSERT_TRUE(ledger.find("c")->timed);
  EXPECT_EQ(**ledger.find("c")->next().spec, spec_of("c"));
}

TEST_F(Changeovers, SetNoPartOfATimedChangeoverAgainIfAnotherIsGivenUp) {
  Spec added = *other(1).spec;
  added.id = "added";
  set_for_later({Retire{"other"}, Put{std::make_shared<const Spec>(added)}});
  change({Retire{"other"}, Retire{"added"}, with("broken")});
  run(2 * kSecond);
  const ledger::Decide undo = undos().at(0);
  EXPECT_FALSE(decide(undo).refusal);
  ledger.apply({ledger::Refuse{make_refusal(Reason::no_room, "taken"), undo.undoes, "added"}});
  run_and_undo();
  EXPECT_EQ(ledger.find("other")->state, State::running);
  EXPECT_FALSE(ledger.find("other")->timed);
}

TEST_F(Changeovers, MakeAChainWaitAgainThatTheyHaveStartedEarly) {
  Spec added = *other(1).spec;
  added.id = "added";
  Spec early = added;
  ++early.priority;
  set_for_later({Put{std::make_shared<const Spec>(added)}});
  change({Put{std::make_shared<const Spec>(early)}, with("broken")});
  run_and_undo();
  EXPECT_TRUE(ledger.find("added")->is_waiting());
  EXPECT_EQ(*ledger.find("added")->spec, added);
}

TEST_F(Changeovers, AlsoOneThatHadBeenRevoked) {
  const NodeIndex lost = edge() == kEdge1 ? kEdge2 : kEdge1;
  Spec pinned = *other(1).spec;
  pinned.stages[0].on = {lost};
  change({Put{std::make_shared<const Spec>(pinned)}});
  run(kSecond);
  ledger.apply({ledger::SetHealth{{{node_part(lost), Condition::failed, rig.plant_time()}}}});
  const ledger::Repair::Item item{.id = "other",
                                  .spec_revision = ledger.find("other")->spec_revision,
                                  .revocation = make_refusal(Reason::path_failed, "no other place")};
  ledger.apply({ledger::Repair{{item}, 1, ledger.tables().reliefs}});
  ASSERT_EQ(ledger.find("other")->state, State::revoked);
  ledger.apply({ledger::SetHealth{{{node_part(lost), Condition::healthy, rig.plant_time()}}}});
  set_for_later({other(4)});
  run(kSecond);
  change({other(2), with("broken")});
  run_and_undo();
  EXPECT_TRUE(ledger.find("other")->is_waiting());
  EXPECT_EQ(priority(), 4);
}

TEST_F(Changeovers, AlsoOneWhoseTimeIsNear) {
  Spec added = *other(1).spec;
  added.id = "added";
  Spec early = added;
  ++early.priority;
  const Instant at = set_for_later({Put{std::make_shared<const Spec>(added)}}, 7);
  change({Put{std::make_shared<const Spec>(early)}, with("broken")});
  run_and_undo();
  ASSERT_EQ(program(), "v1");
  ASSERT_LT(ledger.tables().time_us, at.plant_us);
  expected_failure("N309", ledger.find("added")->is_waiting());
}

TEST_F(Changeovers, StayOneWhenTheyAreSetAgainWithACorrection) {
  set_for_later({Retire{"other"}, with("v2")});
  set_for_later({Retire{"other"}, with("v3")});
  EXPECT_EQ(ledger.find("c")->next().changeover, ledger.find("other")->next().changeover);
}

TEST_F(Changeovers, StayOneWhenOnlyTheCorrectionIsSent) {
  set_for_later({Retire{"other"}, with("v2")});
  set_for_later({with("v3")});
  EXPECT_EQ(ledger.find("c")->next().changeover, ledger.find("other")->next().changeover);
}

TEST_F(Changeovers, BecomeOneWhenARequestChangesOneAndNamesTheOther) {
  const auto number = [&](const char* id) { return ledger.find(id)->next().changeover; };
  Spec added = *other(1).spec;
  added.id = "added";
  set_for_later({Put{std::make_shared<const Spec>(added)}});
  set_for_later({Retire{"other"}, with("v2")});
  set_for_later({Put{std::make_shared<const Spec>(added)}, with("v2")});
  ASSERT_NE(number("added"), number("c"));
  set_for_later({Put{std::make_shared<const Spec>(added)}, with("v3")});
  EXPECT_EQ(number("c"), number("other"));
  EXPECT_EQ(number("c"), number("added"));
}

TEST_F(Changeovers, ThatBecomeOneAnswerEachStepWithItsOwnStatus) {
  set_for_later({other(4)});
  const Instant at = set_for_later({with("v2")});
  const ledger::Outcome outcome =
      decide({.steps = {Retire{"other"}, other(6), with("v2")}, .changeover = true, .at = at});
  EXPECT_FALSE(outcome.statuses.at(0)->next().spec);
  EXPECT_TRUE(outcome.statuses.at(1)->next().spec);
}

TEST_F(Changeovers, SetNoTimedChangeAgainThatHasBeenCancelled) {
  const Instant at = set_for_later({other(4), Retire{"c"}});
  change({Retire{"other"}, with("broken")});
  EXPECT_FALSE(ledger.apply({ledger::Cancel{at.wall_us}}).refusal);
  run_and_undo();
  EXPECT_EQ(ledger.find("other")->state, State::running);
  EXPECT_FALSE(ledger.find("other")->timed);
  EXPECT_FALSE(ledger.find("c")->timed);
}

TEST_F(Changeovers, GiveAnInterruptedChainItsOldModelBack) {
  change({Retire{"c"}, with("broken", true)});
  run_and_undo();
  EXPECT_EQ(program(), "v1");
  EXPECT_EQ(ledger.find("c")->state, State::running);
}

TEST_F(Changeovers, BringBackWhatABrokenSuccessorHasReplaced) {
  attach(kCam, ProgramRole::source, "next");
  attach(kPlc, ProgramRole::sink, "next");
  change({Retire{"c"}, with("broken", false, "next")});
  run_and_undo();
  EXPECT_EQ(ledger.find("next")->state, State::retired);
  EXPECT_EQ(ledger.find("c")->state, State::running);
}

TEST_F(Changeovers, AreTakenBackForABrokenSuccessorWhoseSinkComesLate) {
  attach(kCam, ProgramRole::source, "next");
  change({Retire{"c"}, with("broken", false, "next")});
  run(4 * kSecond);
  attach(kPlc, ProgramRole::sink, "next");
  run_and_undo();
  EXPECT_EQ(ledger.find("next")->state, State::retired);
  EXPECT_EQ(ledger.find("c")->state, State::running);
}

TEST_F(Changeovers, AreExpectedToFailToGoBackForATimedSuccessorWhoseSinkComesLate) {
  attach(kCam, ProgramRole::source, "next");
  set_for_later({Retire{"c"}, with("broken", false, "next")}, 3);
  run(7 * kSecond);
  ASSERT_EQ(ledger.find("c")->state, State::retired);
  attach(kPlc, ProgramRole::sink, "next");
  run_and_undo();
  expected_failure("N226", ledger.find("c")->state == State::running);
}

TEST_F(Changeovers, WaitForASuccessorsPrograms) {
  attach(kCam, ProgramRole::source, "next");
  change({Retire{"c"}, with("v2", false, "next")});
  run(4 * kSecond);
  EXPECT_THAT(undos(), testing::IsEmpty());
  attach(kPlc, ProgramRole::sink, "next");
  run_and_undo();
  EXPECT_EQ(ledger.find("next")->state, State::running);
}

}  // namespace
}  // namespace hollowmere::agent
