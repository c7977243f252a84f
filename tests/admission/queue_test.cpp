#include "admission/queue.h"

#include <gtest/gtest.h>

namespace hollowmere::admission {
namespace {

TEST(Queue, HasRoomForWhatItsPaceServesInTime) {
  Queue queue;
  for (RequestId id = 0; id < 1'400; ++id) queue.push(id, false, false);
  queue.measure(0, true);
  EXPECT_GT(queue.room(Queue::kLongestWait), 1'000'000) << "its pace is not known yet";

  for (Micros now = 100 * kMillisecond; now <= kSecond; now += 100 * kMillisecond) {
    for (int turn = 0; turn < 100; ++turn) queue.pop();
    queue.measure(now, true);
  }
  EXPECT_EQ(queue.room(kSecond), 1'000 - 400);
  EXPECT_EQ(queue.room(kSecond / 4), 250 - 400);

  queue.measure(2 * kSecond, false);
  EXPECT_GT(queue.room(Queue::kLongestWait), 1'000'000) << "time without a quorum says nothing";
}

}  // namespace
}  // namespace hollowmere::admission
