#include "agent/last_stretch.h"

#include <gmock/gmock.h>

#include "support/known.h"

namespace hollowmere::agent {
namespace {

using protocol::Fate;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr NodeIndex kPlc = 5;
constexpr Micros kMs = kMillisecond;

// The PLC has answered a ping of time 0, and its sink's program takes a result 20 ms later.
class LastStretchOfAResult : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_THAT(settle({0, false}, 10 * kMs), IsEmpty());
    ASSERT_THAT(add(kPlc, Fate::on_time), IsEmpty());
  }

  std::vector<carrier::Outcome> add(NodeIndex sink, Fate fate) {
    const carrier::Outcome outcome{.release_us = kSecond, .fate = fate, .node = sink, .deadline_us = 50 * kMs};
    return stretch.add({&outcome, 1}, {20 * kMs, kSecond + 20 * kMs});
  }
  std::vector<carrier::Outcome> settle(Reach reach, Micros now) {
    return stretch.settle({{kPlc, reach}}, {now, kSecond + now});
  }
  static auto is_one(Fate fate) { return ElementsAre(Field(&carrier::Outcome::fate, fate)); }

  LastStretch stretch;
};

TEST_F(LastStretchOfAResult, N1586IsLostIfThePlcFallsSilent) {
  EXPECT_THAT(settle({0, false}, 290 * kMs), IsEmpty());
  EXPECT_THAT(settle({0, true}, 300 * kMs), is_one(Fate::lost));
}

TEST_F(LastStretchOfAResult, IsOnTimeOnceALaterPingIsAnswered) {
  EXPECT_THAT(settle({150 * kMs, false}, 160 * kMs), is_one(Fate::on_time));
  EXPECT_THAT(settle({150 * kMs, true}, 500 * kMs), IsEmpty());
}

// The cable is out from 10 to 240 ms, which is too short to be taken for a silence.
TEST_F(LastStretchOfAResult, N1586NorIsItOnTimeInAShortOutage) {
  ASSERT_THAT(settle({0, false}, 240 * kMs), IsEmpty());
  const std::vector<carrier::Outcome> counted = settle({250 * kMs, false}, 260 * kMs);
  ASSERT_EQ(counted.size(), 1U);
  expected_failure("N1586", counted[0].fate != Fate::on_time);
}

TEST_F(LastStretchOfAResult, IsOnTimeIfItsHostHasStalledAndSentNoPing) {
  EXPECT_THAT(settle({0, false}, kSecond), is_one(Fate::on_time));
}

TEST_F(LastStretchOfAResult, DelaysNoMissAndNoResultOfASinkThatIsNotWatched) {
  EXPECT_THAT(add(kPlc, Fate::jitter), is_one(Fate::jitter));
  EXPECT_THAT(add(kPlc + 1, Fate::on_time), is_one(Fate::on_time));
}

}  // namespace
}  // namespace hollowmere::agent
