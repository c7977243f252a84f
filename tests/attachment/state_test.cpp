// What a program in C sees of params, state and the time of a picture.

#include <gtest/gtest.h>

#include "attachment/rig.h"

namespace hollowmere::attachment {
namespace {

using namespace std::literals;

const Program kTracker{Role::stage, "edge", "track"};
const Program kCamera{Role::source, "hall/cam", "c1"};
const Program kPlc{Role::sink, "plc", "c1"};

class WithState : public testing::Test, public Rig {
 protected:
  [[nodiscard]] Turn plain_turn() const {
    return {.instance = {"c1", plant_time(70), now, 10ms}, .finish_by = now + 1ms, .output_bytes = 8};
  }

  hm_turn give(const Program& program, hm_program& process, Turn turn) {
    agent->call(program, std::move(turn), now);
    hm_turn given;
    CHECK(hm_next(&process, &given, 0) == 1);
    return given;
  }
};

TEST_F(WithState, ATurnReadsItsParamsAndItsStateAndKeepsTheNext) {
  hm_program& tracker = attach(kTracker);
  Turn turn = plain_turn();
  turn.params = Buffer::copy_of("[1]\0"sv);
  turn.state = Buffer::copy_of("old");
  turn.state_bytes = 5;
  turn.state_since = plant_time(10);
  turn.missed = 2;
  const hm_turn given = give(kTracker, tracker, turn);
  EXPECT_STREQ(given.params, "[1]");
  EXPECT_EQ(given.params_length, 3);
  EXPECT_EQ(std::string_view(static_cast<const char*>(given.state), given.state_length), "old");
  EXPECT_EQ(given.missed, 2);
  EXPECT_FALSE(given.state_reset);
  EXPECT_TRUE(hm_keep(&tracker, "newer", 5));
  hm_skip(&tracker);
  EXPECT_EQ(poll().done.at(0).kept.value().text(), "newer");

  turn.state_since = turn.instance.name;
  EXPECT_TRUE(give(kTracker, tracker, turn).state_reset);
  hm_done(&tracker, 1);
  EXPECT_FALSE(poll().done.at(0).kept);
}

TEST_F(WithState, AStateThatDoesNotFitFailsItsTurn) {
  hm_program& tracker = attach(kTracker);
  for (const std::size_t room : {0, 4}) {
    Turn turn = plain_turn();
    turn.state_bytes = room;
    EXPECT_STREQ(give(kTracker, tracker, turn).params, "{}");
    EXPECT_FALSE(hm_keep(&tracker, "newer", 5));
    hm_done(&tracker, 1);
    const Done done = poll().done.at(0);
    EXPECT_EQ(done.cause, Cause::too_large);
    EXPECT_FALSE(done.kept);
  }
}

TEST_F(WithState, ASourceSaysWhenItTookItsFrameButNotByAnotherClock) {
  now = host_time(monotonic_now()) + 1h;  // a source leaves out a turn that is long past by the real clock
  hm_program& camera = attach(kCamera);
  const Micros taken_us = hm_now_us() - 5'000;
  give(kCamera, camera, plain_turn());
  EXPECT_TRUE(hm_done_taken(&camera, 1, taken_us));
  EXPECT_EQ(poll().done.at(0).taken, host_time(taken_us));

  give(kCamera, camera, plain_turn());
  EXPECT_FALSE(hm_done_taken(&camera, 1, 1'800'000'000 * kSecond));
  const Done done = poll().done.at(0);
  EXPECT_EQ(done.cause, Cause::none);
  EXPECT_FALSE(done.taken);
}

TEST_F(WithState, ASinkIsToldOfAResetOnceAndWithTheFirstPayloadThatItGets) {
  hm_program& plc = attach(kPlc);
  const auto is_told = [&](Micros instance, Micros since, Cause cause = Cause::none) {
    agent->deliver(kPlc,
                   {.instance = {"c1", plant_time(instance), now, 1h},
                    .deadline = host_time(kNever / 2),
                    .cause = cause,
                    .state_since = plant_time(since)},
                   now);
    hm_turn result;
    CHECK(hm_next(&plc, &result, 0) == 1);
    return result.state_reset != 0;
  };
  EXPECT_FALSE(is_told(100, 0));
  EXPECT_FALSE(is_told(110, 110, Cause::late));
  EXPECT_TRUE(is_told(120, 110));
  EXPECT_FALSE(is_told(130, 110));
  EXPECT_FALSE(is_told(140, 0));
  EXPECT_TRUE(is_told(20, 10)) << "a new cluster has an earlier time";
}

}  // namespace
}  // namespace hollowmere::attachment
