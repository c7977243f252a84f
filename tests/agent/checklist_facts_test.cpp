// What agents report of a checklist, with no ledger to act on it.

#include <gmock/gmock.h>

#include "works.h"

namespace hollowmere::agent {
namespace {

using attachment::Cause;
using attachment::Role;
using testing::ElementsAre;
using testing::IsEmpty;

class Facts : public testing::Test, protected Works {
 protected:
  Facts() {
    install.holding.phase = Phase::active;
    install.holding.from_us = (rig.plant_time() / kPeriod + 5) * kPeriod;
    for (const Check::Kind kind : {Check::source, Check::stage, Check::sink, Check::arrival})
      install.holding.checklist.untested |= bit_of({kind});
    carriers.answer = [this](const Carriers::Called& call) {
      return call.program.role == Role::source ? camera : model;
    };
  }

  void begin() {
    rig.send(install);
    rig.run(4 * kPeriod - kMillisecond);
  }
  [[nodiscard]] std::set<Check::Kind> found(Finding finding) const {
    std::set<Check::Kind> kinds;
    for (const protocol::Checked& fact : rig.checked) {
      if (fact.finding == finding) kinds.insert(fact.check.kind);
    }
    return kinds;
  }
  void lose_frames_for(Micros duration) {
    const auto delays = std::exchange(carriers.delays, [](const Carriers::Sent&) { return std::vector<Micros>(); });
    rig.run(duration);
    carriers.delays = delays;
  }

  protocol::Install install = attached().install(0);
  Carriers::Answer camera;
  Carriers::Answer model;
};

TEST_F(Facts, OneGoodFramePassesEveryEntry) {
  begin();
  rig.run(kPeriod);
  camera.cause = Cause::nothing;
  rig.run(3 * kPeriod);
  EXPECT_THAT(found(Finding::passed), ElementsAre(Check::source, Check::stage, Check::sink, Check::arrival));
}

TEST_F(Facts, TheyAreRepeatedUntilTheTableShowsThem) {
  begin();
  rig.run(kSecond);
  EXPECT_NEAR(rig.checked.size(), 40, 4);
  rig.send(protocol::Update{install.holding.id});
  rig.checked.clear();
  rig.run(kSecond);
  EXPECT_THAT(rig.checked, IsEmpty());
}

TEST_F(Facts, AStoppedLineIsIdleDespiteLateTurnsAndStrayLosses) {
  camera.cause = Cause::nothing;
  begin();
  for (int stall = 0; stall < 4; ++stall) {
    camera.after_us = 3 * kPeriod;
    rig.run(600 * kMillisecond);
    camera.after_us = 0;
    lose_frames_for(5 * kPeriod);
    rig.run(600 * kMillisecond);
  }
  EXPECT_THAT(found(Finding::idle), ElementsAre(Check::source, Check::stage, Check::sink, Check::arrival));
  EXPECT_THAT(found(Finding::passed), IsEmpty());
  EXPECT_THAT(found(Finding::failed), IsEmpty());
}

TEST_F(Facts, AStageFailsWithItsThirdBadAnswerHoweverFarApartTheyAre) {
  model.cause = Cause::too_large;
  begin();
  for (int frame = 0; frame < kBadAnswersToFail; ++frame) {
    EXPECT_THAT(found(Finding::failed), IsEmpty());
    camera.cause = Cause::none;
    rig.run(kPeriod);
    camera.cause = Cause::nothing;
    rig.run(kSecond);
  }
  const auto failure = std::ranges::find(rig.checked, Finding::failed, &protocol::Checked::finding);
  ASSERT_NE(failure, rig.checked.end());
  EXPECT_EQ(failure->cause, "p, of stages[0], sent more bytes than the spec allows");
}

TEST_F(Facts, N1544AFailureThatCameFirstIsRepeatedUntilTheTableShowsIt) {
  model.cause = Cause::too_large;
  begin();
  rig.run(10 * kPeriod);
  model.cause = Cause::none;
  rig.run(10 * kPeriod);
  rig.checked.clear();
  rig.run(kSecond);
  EXPECT_THAT(found(Finding::failed), ElementsAre(Check::stage));
  EXPECT_FALSE(found(Finding::passed).contains(Check::stage));
  const Checks stage = bit_of({Check::stage});
  rig.send(protocol::Update{
      .grant = install.holding.id, .phase = Phase::active, .checklist = {.untested = stage, .failed = stage}});
  rig.run(kSecond);
  EXPECT_TRUE(found(Finding::passed).contains(Check::stage));
}

TEST_F(Facts, AStagesSkipPassesAllButTheSink) {
  model.cause = Cause::nothing;
  begin();
  rig.run(kSecond);
  EXPECT_THAT(found(Finding::passed), ElementsAre(Check::source, Check::stage, Check::arrival));
  EXPECT_THAT(found(Finding::idle), ElementsAre(Check::sink));
}

TEST_F(Facts, ASinkThatIsAwayIsOnlyUntested) {
  carriers.has_sink = false;
  begin();
  rig.run(2 * kSecond);
  EXPECT_THAT(found(Finding::idle), ElementsAre(Check::sink));
  EXPECT_THAT(found(Finding::failed), IsEmpty());
}

TEST_F(Facts, AnArrivalFailsAfterADeadlineAndASecondWithoutAFrameAndOnlyWhileThatLasts) {
  begin();
  lose_frames_for(kSecond);
  EXPECT_THAT(found(Finding::failed), IsEmpty());
  lose_frames_for(100 * kMillisecond);
  EXPECT_THAT(found(Finding::failed), ElementsAre(Check::arrival));
  EXPECT_FALSE(found(Finding::idle).contains(Check::arrival));
  camera.cause = Cause::nothing;
  rig.run(3 * kPeriod);
  rig.checked.clear();
  rig.run(kSecond);
  EXPECT_THAT(found(Finding::failed), IsEmpty());
}

TEST_F(Facts, SilenceSaysNothingWhileASourceHasNotConfirmed) {
  install.holding.is_unconfirmed = true;
  begin();
  lose_frames_for(3 * kSecond);
  EXPECT_THAT(found(Finding::failed), IsEmpty());
  EXPECT_THAT(found(Finding::idle), IsEmpty());
}

}  // namespace
}  // namespace hollowmere::agent
