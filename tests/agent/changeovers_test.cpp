// Atomic changeovers whose specs are on trial.

#include <gmock/gmock.h>

#include "admission/plan_request.h"
#include "changes.h"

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

  void run_to_the_end() {
    run(4 * kSecond);
    ledger.tables().for_each_change([](const auto& change) { EXPECT_FALSE(change->is_open()) << change->id; });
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
    ASSERT_TRUE(is_on_trial(*ledger.find("c")));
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
    run_to_the_end();
    EXPECT_EQ(program(), next);
    EXPECT_EQ(priority(), 3);
    change({with("v1")});
    run(2 * kSecond);
  }
}

TEST_F(Changeovers, StandOnceTheirTrialsHavePassed) {
  change({with("v2"), other(2)});
  run_to_the_end();
  change({with("broken")});
  run_to_the_end();
  EXPECT_EQ(program(), "v2");
  EXPECT_EQ(priority(), 2);
}

TEST_F(Changeovers, AreTakenBackWhole) {
  change({Retire{"other"}, with("broken")});
  run_to_the_end();
  EXPECT_EQ(program(), "v1");
  EXPECT_EQ(ledger.find("other")->state, State::running);
  expect_every_frame("c");
}

TEST_F(Changeovers, LeaveAChainWaitingThatTheyHaveStartedShortlyBeforeItsTime) {
  Spec added = *other(1).spec;
  added.id = "added";
  Spec early = added;
  ++early.priority;
  const Instant at = set_for_later({Put{std::make_shared<const Spec>(added)}}, 7);
  change({Put{std::make_shared<const Spec>(early)}, with("broken")});
  run(4 * kSecond);
  ASSERT_EQ(program(), "v1");
  ASSERT_LT(ledger.tables().time_us, at.plant_us);
  EXPECT_TRUE(ledger.find("added")->is_waiting());
}

TEST_F(Changeovers, ThatInterruptAChainSayThatItsModelIsBroken) {
  change({Retire{"c"}, with("broken", true)});
  run(2 * kSecond);
  EXPECT_EQ(ledger.find("c")->state, State::admitted);
  EXPECT_THAT(ledger.find_change(ledger.find("c")->change_id())->reason.value()->message,
              testing::HasSubstr("broken, of stages[0], failed"));
}

TEST_F(Changeovers, BringBackWhatABrokenSuccessorHasReplaced) {
  attach(kCam, ProgramRole::source, "next");
  attach(kPlc, ProgramRole::sink, "next");
  change({Retire{"c"}, with("broken", false, "next")});
  run_to_the_end();
  EXPECT_EQ(ledger.find("next")->state, State::retired);
  EXPECT_EQ(ledger.find("c")->state, State::running);
}

TEST_F(Changeovers, AreTakenBackForABrokenSuccessorWhoseSinkComesLate) {
  attach(kCam, ProgramRole::source, "next");
  change({Retire{"c"}, with("broken", false, "next")});
  run(4 * kSecond);
  attach(kPlc, ProgramRole::sink, "next");
  run_to_the_end();
  EXPECT_EQ(ledger.find("next")->state, State::retired);
  EXPECT_EQ(ledger.find("c")->state, State::running);
}

TEST_F(Changeovers, AreTakenBackForATimedSuccessorWhoseSinkComesLate) {
  attach(kCam, ProgramRole::source, "next");
  set_for_later({Retire{"c"}, with("broken", false, "next")}, 3);
  run(7 * kSecond);
  attach(kPlc, ProgramRole::sink, "next");
  run_to_the_end();
  EXPECT_TRUE(ledger.find("c")->state == State::running);
}

TEST_F(Changeovers, WaitForASuccessorsPrograms) {
  attach(kCam, ProgramRole::source, "next");
  change({Retire{"c"}, with("v2", false, "next")});
  run(4 * kSecond);
  EXPECT_EQ(ledger.find("next")->state, State::admitted);
  attach(kPlc, ProgramRole::sink, "next");
  run_to_the_end();
  EXPECT_EQ(ledger.find("next")->state, State::running);
}

}  // namespace
}  // namespace hollowmere::agent
