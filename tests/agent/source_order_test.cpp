#include "agent/source_order.h"

#include <gtest/gtest.h>

#include <array>

#include "rig.h"

namespace hollowmere::agent {
namespace {

constexpr Micros kInstant = 10 * kSecond;

// An attached chain's committed version, and a candidate that is armed for kInstant.
class SourceOrder : public testing::Test {
 protected:
  explicit SourceOrder(std::int32_t new_period_us = kPeriod)
      : next(Way{.id = 2, .generation = 2, .period_us = new_period_us, .attached = true}.install(0).holding) {
    old.phase = next.phase = Phase::active;
    old.until_us = next.from_us = kInstant;
  }

  void hear_at(Micros now_us) { follow_order_at(now_us, grants); }
  // With no instant of the way back, the candidate gets an empty term.
  void abort(Micros back_us = 0) {
    next.phase = Phase::draining;
    next.until_us = back_us != 0 ? back_us : kInstant;
    old.from_us = back_us;
    old.until_us = 0;
  }
  [[nodiscard]] Term old_term() const { return grants[0].kept; }
  [[nodiscard]] Term new_term() const { return grants[1].kept; }

  protocol::HoldingView old = Way{.attached = true}.install(0).holding;
  protocol::HoldingView next;
  std::array<OrderedGrant, 2> grants{{{&old}, {&next, {}, kNoTerm}}};
};

TEST_F(SourceOrder, ASourceThatHearsInTimeSwitchesAtTheInstant) {
  hear_at(kInstant - kSecond);
  EXPECT_EQ(old_term(), (Term{0, kInstant}));
  EXPECT_EQ(new_term(), (Term{kInstant, kNever}));
}

TEST_F(SourceOrder, OneThatHearsLateSwitchesAfterTheTurnsThatItHasGivenHoweverOftenItIsTold) {
  for (Micros late_us = kSecond; late_us < kSecond + 5 * kPeriod; late_us += kMillisecond) {
    hear_at(kInstant + late_us);
    ASSERT_EQ(old_term().until_us, kInstant + kSecond + 2 * kPeriod);
    ASSERT_EQ(new_term().from_us, old_term().until_us);
  }
}

TEST_F(SourceOrder, OneThatHearsOfACancelAfterItHasSwitchedGoesBackWithoutAGap) {
  hear_at(kInstant - kSecond);
  abort();
  hear_at(kInstant + kSecond);
  EXPECT_EQ(new_term(), (Term{kInstant, kInstant + kSecond + 2 * kPeriod}));
  EXPECT_EQ(old_term(), (Term{new_term().until_us, kNever}));
}

TEST_F(SourceOrder, OneThatHearsOfAnAbortJustInTimeNeverSwitches) {
  hear_at(kInstant - kSecond);
  abort(kInstant + 5 * kPeriod);
  hear_at(kInstant - 2 * kPeriod);
  EXPECT_EQ(new_term(), kNoTerm);
  EXPECT_EQ(old_term(), Term());
}

TEST_F(SourceOrder, ButItKeepsToBothInstantsIfAnotherAgentHasASourceToo) {
  grants[1].has_all_sources = false;
  hear_at(kInstant - kSecond);
  abort(kInstant + 5 * kPeriod);
  hear_at(kInstant - 2 * kPeriod);
  EXPECT_EQ(new_term(), (Term{kInstant, kInstant + 5 * kPeriod}));
  EXPECT_EQ(grants[0].pause_us, kInstant);
}

TEST_F(SourceOrder, OneThatHasMissedAWholeTrialGoesOn) {
  abort(kInstant + kSecond);
  hear_at(kInstant + kSecond / 2);
  EXPECT_EQ(new_term(), kNoTerm);
  EXPECT_EQ(old_term(), Term());
}

TEST_F(SourceOrder, TheOldVersionEndsWhereALaterOneBeginsThoughItWasToldNoEnd) {
  old.until_us = 0;
  hear_at(kInstant - kSecond);
  EXPECT_EQ(old_term(), (Term{0, kInstant}));
}

TEST_F(SourceOrder, LateNewsOfTheNextVersionGivesNoMoreTimeToOneThatWasInterrupted) {
  old.until_us = 0;
  old.phase = Phase::draining;
  hear_at(kInstant + kSecond);
  EXPECT_EQ(old_term(), grants[0].ordered);
}

class SourceOrderOfALongerPeriod : public SourceOrder {
 protected:
  SourceOrderOfALongerPeriod() : SourceOrder(kSecond) {}
};

TEST_F(SourceOrderOfALongerPeriod, ItCanBeAbortedUntilTheOldVersionsLastTurn) {
  hear_at(kInstant - 2 * kSecond);
  abort(kInstant + kSecond);
  hear_at(kInstant - 2 * kPeriod);
  EXPECT_EQ(new_term(), kNoTerm);
  EXPECT_EQ(old_term(), Term());
}

}  // namespace
}  // namespace hollowmere::agent
