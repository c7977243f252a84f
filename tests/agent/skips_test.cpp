// Moves and trials while programs skip their periods.

#include <gmock/gmock.h>

#include "changes.h"

namespace hollowmere::agent {
namespace {

class Skips : public Changes {
 protected:
  void SetUp() override {
    carriers.answer = [this](const Carriers::Called& call) {
      if (call.program.role == Role::source) return Carriers::Answer{0, camera};
      if (call.program.name == "broken") return Carriers::Answer{0, Cause::failed};
      return Carriers::Answer{0, call.program.node == first_node ? first_model : other_model};
    };
    ASSERT_TRUE(put(spec));
    run(2 * kSecond);
    ASSERT_EQ(ledger.find("c")->state, State::running);
    due_from_us = ledger.find("c")->duty->from_us;
    first_node = ledger.plant().nodes()[edge()].id;
  }

  // So the other node's answer comes first.
  void delay_first_node() {
    carriers.delays = [from = Rig::address_of(rig.at(edge()))](const Carriers::Sent& parcel) {
      return std::vector<Micros>{parcel.from == from ? 100 : 0};
    };
  }
  void stall_trial_of(const char* program) {
    camera = Cause::nothing;
    spec.stages[0].program = program;
    ASSERT_TRUE(put(spec));
    run(kSecond);
    ASSERT_TRUE(is_on_trial(*ledger.find("c")));
  }
  [[nodiscard]] std::int64_t heard_of(Cause cause) const {
    return std::ranges::count(heard("c"), cause, &Carriers::Heard::cause);
  }
  // A cycle is counted once its deadline has passed.
  void expect_counts_as_heard() {
    const Delivery delivery = rig.delivery();
    const auto is_counted_on_time = [&](const Carriers::Heard& word) {
      return (word.cause == Cause::none || word.cause == Cause::nothing) && word.instance_us >= due_from_us &&
             word.instance_us + kPeriod + spec.deadline_us <= rig.plant_time();
    };
    EXPECT_NEAR(delivery.on_time, std::ranges::count_if(heard("c"), is_counted_on_time), 1);
    EXPECT_EQ(delivery.cycles() - delivery.on_time, heard_of(Cause::failed) + heard_of(Cause::absent));
  }

  Spec spec = spec_of("c");
  Micros due_from_us = 0;
  std::string first_node;
  Cause camera = Cause::none;
  Cause first_model = Cause::none;
  Cause other_model = Cause::none;
};

TEST_F(Skips, OneOnAGrantThatIsOnlyTriedHidesNoResult) {
  hears_checks = false;
  other_model = Cause::nothing;
  delay_first_node();
  drain(edge(), 0);
  run(kSecond);
  ASSERT_EQ(ledger.find("c")->grants.size(), 2);
  EXPECT_TRUE(std::ranges::all_of(heard("c"), &Carriers::Heard::is_intact));
  expect_counts_as_heard();
}

TEST_F(Skips, OneThatWaitsForAGrantThatHasDiedIsToldInTime) {
  hears_checks = false;
  other_model = Cause::nothing;
  delay_first_node();
  const NodeIndex first = edge();
  drain(first, 0);
  run(kSecond);
  carriers.is_stalled = [first](NodeIndex node) { return node == first; };
  run(kSecond);
  EXPECT_GT(heard_of(Cause::nothing), 90);
  for (const Carriers::Heard& word : heard("c")) ASSERT_LT(word.at_us, word.instance_us + spec.deadline_us);
  expect_counts_as_heard();
}

TEST_F(Skips, AQuietModelMovesWithNoMiss) {
  first_model = other_model = Cause::nothing;
  run(kSecond);
  delay_first_node();
  drain(edge(), 0);
  run(2 * kSecond);
  EXPECT_EQ(ledger.find("c")->grants.size(), 1);
  expect_counts_as_heard();
}

TEST_F(Skips, AMoveThatLeavesEachStageOnItsNodeNeedsNoFrame) {
  camera = Cause::nothing;
  run(100 * kMs);
  const ChainPtr chain = ledger.find("c");
  spec.stages[0].on = {edge()};
  spec.release_us = 5'000;
  const auto grants = std::get<std::vector<GrantPtr>>(job_pool::planner_for(ledger.tables()).plan(spec));
  ledger.apply({ledger::Decide{.plant_version = 1, .moves = {{"c", chain->revision, grants}}}});
  ASSERT_EQ(ledger.find("c")->grants.size(), 2);
  run(2 * kSecond);
  ASSERT_EQ(ledger.find("c")->grants.size(), 1);
  EXPECT_EQ(ledger.find("c")->grants[0].grant->release_us, 5'000);
  expect_counts_as_heard();
}

TEST_F(Skips, ATrialsCyclesAreCountedAsTheyComeAndOnlyOnce) {
  stall_trial_of("v2");
  run(kSecond);
  expect_counts_as_heard();
  camera = Cause::none;
  run(kSecond);
  ASSERT_EQ(ledger.find("c")->state, State::running);
  expect_counts_as_heard();
}

TEST_F(Skips, SoAreThoseOfOneThatIsTakenBack) {
  stall_trial_of("broken");
  expect_counts_as_heard();
  camera = Cause::none;
  run(2 * kSecond);
  ASSERT_TRUE(ledger.find("c")->failed_change);
  expect_counts_as_heard();
}

TEST_F(Skips, ATrialsMissesAreCountedWhileItLasts) {
  stall_trial_of("broken");
  camera = Cause::none;
  run(2 * kPeriod);
  camera = Cause::nothing;
  run(2 * kSecond);
  ASSERT_TRUE(is_on_trial(*ledger.find("c")));
  EXPECT_EQ(rig.delivery().failed, 2);
}

TEST_F(Skips, ASinksAgentThatRestartsInATrialCountsOn) {
  stall_trial_of("broken");
  rig.restart(kPlc);
  carriers.restart(kPlc);
  while (!rig.at(kPlc).agent->serving()) run(kMs);
  due_from_us = rig.plant_time();
  run(2 * kSecond);
  ASSERT_TRUE(is_on_trial(*ledger.find("c")));
  expect_counts_as_heard();
  camera = Cause::none;
  run(2 * kSecond);
  ASSERT_TRUE(ledger.find("c")->failed_change);
  expect_counts_as_heard();
}

TEST_F(Skips, ATrialThatGivesASinkAnotherRowIsCountedInThatAlone) {
  // The controllers never lower a row.
  std::map<std::string, std::uint64_t> highest;
  const auto counted = [&] {
    std::uint64_t cycles = 0;
    for (const Delivery& row : rig.at(kPlc).agent->tallies(rig.now())) {
      cycles += highest[row.id] = std::max(highest[row.id], row.cycles());
    }
    return cycles;
  };
  spec.other_sinks = {{.node = kCam, .from = sent_by(kCam)}};
  attach(kCam, ProgramRole::sink, "c");
  stall_trial_of("v2");
  run(2 * kSecond);
  counted();
  camera = Cause::none;
  run(kSecond);
  ASSERT_EQ(ledger.find("c")->state, State::running);
  const std::int64_t due = (rig.plant_time() - spec.deadline_us - due_from_us) / kPeriod;
  EXPECT_NEAR(counted(), due, 2);
}

}  // namespace
}  // namespace hollowmere::agent
