// N1551: a hosted camera sends one picture after the other, so a new grant must not want its first too soon.

#include "bench.h"
#include "support/known.h"
#include "support/obedient_agents.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;

// Its last picture is still being sent when the next period begins.
class HostedCamera : public ::testing::Test, protected Bench {
 protected:
  HostedCamera() : Bench(layout()) {
    spec.attached = true;
    spec.bytes = 200'000;
    spec.stages[0].program = "m";
    spec.stages[0].on = {kEdgeA, kEdgeB};
    spec.release_us = 8'000;
    EXPECT_EQ(put(spec), nullptr);
  }
  static Layout layout() {
    Layout layout = small_layout();
    layout.timing.hyperperiod_us = 30'000;
    layout.nodes[kSwitch].passive = true;
    layout.nodes[kSwitch].buffer_bytes = 10'000'000;
    layout.nodes[kCamera].hosts = {kEdgeC};
    return layout;
  }

  // When the camera has sent the picture of the cycle that begins then.
  [[nodiscard]] Micros sent_at(const Grant& grant, Micros cycle_us) const {
    const hollowmere::Run& run = grant.hops.front().runs.front();
    return cycle_us + Micros{run.first + run.count} * ledger.plant().timing().slot_us;
  }

  Spec spec = chain_spec("c", 1'000);
};

TEST_F(HostedCamera, N1551AnEarlierPhaseNeedsInterrupt) {
  spec.release_us = 0;
  const RefusalPtr refusal = put(spec);
  ASSERT_NE(refusal, nullptr);
  EXPECT_EQ(refusal->field, "release_us") << refusal->message;
  EXPECT_EQ(put(ledger::Put{.spec = share(spec), .interrupt = true}), nullptr);
}

TEST_F(HostedCamera, N1551ALaterPhaseDoesNot) {
  spec.release_us = 9'000;
  EXPECT_EQ(put(spec), nullptr);
}

TEST_F(HostedCamera, N1842ATimedPhaseIsNotTakenForThePresentOne) {
  spec.id = "early";
  spec.release_us = 0;
  ASSERT_EQ(put(spec), nullptr);
  spec.release_us = 9'000;
  ASSERT_EQ(put(spec, 100 * kSecond), nullptr);
  spec.release_us = 1'000;
  EXPECT_EQ(put(spec, 100 * kSecond), nullptr);
}

TEST_F(HostedCamera, N1551NorDoesANewPeriodHideAnEarlierPhase) {
  spec.period_us = 15'000;
  spec.release_us = 0;
  const RefusalPtr refusal = put(spec);
  ASSERT_NE(refusal, nullptr);
  EXPECT_EQ(refusal->field, "release_us") << refusal->message;
}

// At every third start of an old cycle, the new phase would come at once.
TEST_F(HostedCamera, N1551ANewPeriodBeginsWhereTheCameraIsFree) {
  ledger::Tables tables = ledger::genesis(std::make_shared<const Plant>(layout()), 1, true);
  AttachedPrograms programs;
  programs.set({.node = kCamera, .role = ProgramRole::source, .name = "c", .processes = 1, .host = kEdgeC});
  programs.set({kPlc, ProgramRole::sink, "c", 1});
  programs.set({kEdgeA, ProgramRole::stage, "m", 2});
  tables.programs = std::make_shared<const AttachedPrograms>(std::move(programs));
  Spec slower = spec;
  slower.period_us = 15'000;
  slower.release_us = 10'000;
  for (const Micros start_us : {3'000'000, 3'010'000, 3'020'000}) {
    Bench real(ledger::decode_tables(ledger::encode_tables(tables)));
    ASSERT_EQ(real.put(spec), nullptr);
    obey(
        real.ledger, "c", 0, [&](const ledger::Command& command) { real.leader.apply(command); },
        [&](Micros time) { real.leader.pass(time); });
    ASSERT_EQ(real.ledger.find("c")->state, State::running);
    const GrantPtr old = real.ledger.find("c")->grants.front().grant;
    real.leader.pass(start_us - real.ledger.tables().time_us);
    ASSERT_EQ(real.put(slower), nullptr);
    const Micros from_us = real.ledger.find("c")->grants.front().from_us;
    ASSERT_NE(from_us, 0);
    EXPECT_GE(Cycles(slower).first_release(10'000, from_us), sent_at(*old, from_us - 10'000)) << start_us;
  }
}

TEST_F(HostedCamera, N1551APutFitsBetweenThePresentPhaseAndATimedOne) {
  spec.id = "early";
  spec.release_us = 0;
  ASSERT_EQ(put(spec), nullptr);
  spec.priority = 9;
  ASSERT_EQ(put(spec, 90 * kSecond), nullptr);
  spec.release_us = 8'000;
  const RefusalPtr refusal = put(spec);
  ASSERT_NE(refusal, nullptr);
  EXPECT_EQ(refusal->field, "release_us") << refusal->message;
}

// Only a refusal of every later phase would keep an abort from leading back to an earlier one.
TEST_F(HostedCamera, N1551AnAbortLeadsBackInTime) {
  spec.id = "early";
  spec.release_us = 0;
  ASSERT_EQ(put(spec), nullptr);
  spec.release_us = 8'000;
  const bool is_refused = put(spec) != nullptr;
  expected_failure("N1551", is_refused || sent_at(*ledger.find("early")->grants.front().grant, -10'000) <= 0);
}

TEST_F(HostedCamera, N1551ThePlannerPicksNoPhaseThatIsTooEarly) {
  spec.release_us.reset();
  const GrantPtr old = ledger.find("c")->grants.front().grant;
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  const planner::Plan plan = planner.plan(spec, {.release_us = 0, .is_new_spec = true});
  const auto& last = old->hops.front().runs.front();
  EXPECT_GE(std::get<0>(plan).at(0)->hops.front().runs.front().first + 10, last.first + last.count);
}

}  // namespace
}  // namespace hollowmere::admission
