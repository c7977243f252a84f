#include "feed/intake.h"

#include <gmock/gmock.h>

#include "base/codec.h"

namespace hollowmere::feed {
namespace {

using namespace protocol;
using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;
using ::testing::SizeIs;

// Two agents at a controller that reads them only when the test says so.
class Intakes : public ::testing::Test {
 protected:
  Intakes() {
    for (const SessionId session : {1, 2}) intake.open(session);
  }

  bool take(SessionId session, const std::string& frame) {
    return intake.take(
        session, frame, [](const Hello&) { return true; }, outlet, now);
  }
  bool say(SessionId session, const ToController& message) { return take(session, encode(message)); }
  void stand_by(Offer offer, Micros plant_us, Micros slew_us = 0) {
    const Order order = StandingAnswer{{offer, Clock{.plant_us = plant_us}}, now, now + 100ms, slew_us, false};
    outlet.take({&order, 1}, now);
  }
  std::vector<Ack> answers() {
    std::vector<Ack> acks;
    for (const auto& [session, frame] : outlet.take_output(now).frames) {
      for (Decoder in(frame); !in.done();) acks.push_back(std::get<Ack>(in.get<ToAgent>()));
    }
    return acks;
  }

  Intake intake;
  Outlet outlet;
  HostTime now{1s};
};

TEST_F(Intakes, N2264HoldOneHeartbeatForEachAgentHoweverLongTheControllerIsAway) {
  for (Micros local_us = 1; local_us <= 10'000; ++local_us) {
    ASSERT_TRUE(say(1, Heartbeat{.local_us = local_us, .links = {.nodes = {static_cast<std::uint32_t>(local_us)}}}));
    ASSERT_TRUE(say(2, Beat{local_us, {}, local_us == 1}));
  }
  ASSERT_TRUE(say(1, Beat{10'001}));
  const std::vector<Arrival> arrivals = intake.collect();
  ASSERT_THAT(arrivals, SizeIs(2));
  EXPECT_THAT(arrivals[0].heartbeat->links.nodes, ElementsAre(10'000));
  EXPECT_EQ(arrivals[0].beat->local_us, 10'001);
  EXPECT_EQ(arrivals[1].heartbeat, nullptr);
  EXPECT_EQ(arrivals[1].beat->local_us, 10'000);
  EXPECT_TRUE(arrivals[1].beat->wants_ack);
}

TEST_F(Intakes, KeepAllOtherMessagesInOrderAndNoneBeforeAHeartbeatThatItFollowed) {
  const std::string hello = encode(ToController(Hello{}));
  const std::string rest = encode(ToController(Subscribe{1})) + encode(ToController(Unsubscribe{}));
  ASSERT_TRUE(take(1, hello + encode(ToController(Heartbeat{})) + rest + encode(ToController(Beat{5}))));
  intake.close(1);
  const auto has = [](const std::optional<std::string>& frame) { return Field(&Arrival::frame, frame); };
  EXPECT_THAT(intake.collect(), ElementsAre(has(hello), has(""), has(rest), has(std::nullopt)));
}

TEST_F(Intakes, AnswerAtOnceWithTheClockOfThatMomentLessItsSlew) {
  stand_by(Offer::follower, 7 * kSecond, 500);
  now += 30ms;
  outlet.set_slew(2'500);
  ASSERT_TRUE(say(1, Beat{11, {}, true}));
  ASSERT_TRUE(say(2, Beat{12}));
  const std::vector<Ack> acks = answers();
  ASSERT_THAT(acks, SizeIs(1));
  EXPECT_EQ(acks[0].offer, Offer::follower);
  EXPECT_EQ(acks[0].clock->echo_local_us, 11);
  EXPECT_EQ(acks[0].clock->plant_us, 7'028 * kMillisecond);
}

TEST_F(Intakes, AnswerNothingWhileTheControllerIsStuckAndThenOnlyTheLastHeartbeat) {
  stand_by(Offer::follower, 7 * kSecond);
  for (Micros local_us = 1; local_us <= 3; ++local_us) {
    now += 100ms;
    ASSERT_TRUE(say(1, Beat{local_us, {}, true}));
  }
  EXPECT_THAT(answers(), IsEmpty());
  now += 50ms;
  stand_by(Offer::leader, 8 * kSecond);
  const std::vector<Ack> acks = answers();
  ASSERT_THAT(acks, SizeIs(1));
  EXPECT_EQ(acks[0].offer, Offer::leader);
  EXPECT_EQ(acks[0].clock->echo_local_us, 3);
  EXPECT_EQ(acks[0].clock->plant_us, 8 * kSecond);
}

TEST_F(Intakes, LetBeatsWaitForATickAndNewsNotAtAll) {
  stand_by(Offer::follower, 0);
  ASSERT_TRUE(say(1, Beat{}));
  EXPECT_EQ(intake.next_due(), now + 10ms);
  ASSERT_TRUE(say(2, Heartbeat{}));
  EXPECT_LE(intake.next_due(), now);
}

TEST_F(Intakes, RefuseOnlyTheAgentThatHasTooMuchWaiting) {
  const auto fill = [&] {
    int taken = 0;
    while (taken < 10'000 && say(1, Subscribe{})) ++taken;
    return taken;
  };
  const int most = fill();
  EXPECT_LT(most, 10'000);
  EXPECT_TRUE(say(2, Subscribe{}));
  EXPECT_THAT(intake.collect(), SizeIs(most + 1));
  EXPECT_EQ(fill(), 0);
  intake.note_read();
  EXPECT_EQ(fill(), most);
}

}  // namespace
}  // namespace hollowmere::feed
