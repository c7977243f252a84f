// Which frames a process had in hand when it died or stopped answering.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <chrono>

#include "attachment/rig.h"

namespace hollowmere::attachment {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

const Program kStage{Role::stage, "edge", "surface"};

class FrameInHand : public testing::Test, public Rig {
 protected:
  FrameInHand() { agent->call(kStage, {.tag = 7, .stage = 1, .finish_by = now + 1ms}, now); }

  void read() {
    hm_turn turn;
    ASSERT_TRUE(hm_next(&stage, &turn, 0));
  }

  hm_program& stage = attach(kStage);
};

TEST_F(FrameInHand, ADeathCountsAgainstAFrameThatWasRead) {
  read();
  hm_close(&stage);
  EXPECT_TRUE(poll().done.at(0).has_died);
}

TEST_F(FrameInHand, ButNotAgainstOneThatCameWhileTheProcessWasDying) {
  hm_close(&stage);
  EXPECT_FALSE(poll().done.at(0).has_died);
}

TEST_F(FrameInHand, ADeathThatTakesLongerThanTheTurnCountsToo) {
  read();
  EXPECT_EQ(poll(1ms).done.at(0).cause, Cause::overran);
  hm_close(&stage);
  EXPECT_THAT(poll().unanswered, ElementsAre(FieldsAre(7, true, false)));
}

TEST_F(FrameInHand, AHangIsToldEarlyAndCountsOnce) {
  read();
  poll(1ms);
  EXPECT_THAT(poll(200ms).unanswered, ElementsAre(FieldsAre(7, false, false)));
  EXPECT_THAT(poll(800ms).unanswered, ElementsAre(FieldsAre(7, true, false)));
  hm_close(&stage);
  EXPECT_THAT(poll(1s).unanswered, IsEmpty());
}

// N1831
TEST_F(FrameInHand, AnOverrunSaysWhetherTheFrameWasRead) {
  EXPECT_TRUE(poll(1ms).done.at(0).is_unread);
  hm_program& other = attach(kStage);
  agent->call(kStage, {.tag = 8, .stage = 1, .finish_by = now + 1ms}, now);
  hm_turn turn;
  ASSERT_TRUE(hm_next(&other, &turn, 0));
  EXPECT_FALSE(poll(1ms).done.at(0).is_unread);
}

TEST_F(FrameInHand, AProcessThatWasPausedBeforeTheFrameCameHangsWithoutIt) {
  for (const Duration time : {1ms, 200ms, 800ms}) EXPECT_THAT(poll(time).unanswered, IsEmpty());
  EXPECT_EQ(agent->ready(kStage), 0);
}

}  // namespace
}  // namespace hollowmere::attachment
