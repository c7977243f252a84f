#include "admission/queue.h"

#include <gtest/gtest.h>

namespace hollowmere::admission {
namespace {

constexpr std::int64_t kPlenty = 1'000'000;

TEST(Queue, HasRoomForWhatItsPaceServesInTime) {
  Queue queue;
  for (RequestId id = 0; id < 1'400; ++id) queue.push(id, Queue::with_puts, false);
  queue.measure(0, true);
  EXPECT_GT(queue.room(Queue::with_puts), kPlenty) << "its pace is not known yet";

  for (Micros now = 100 * kMillisecond; now <= kSecond; now += 100 * kMillisecond) {
    for (int turn = 0; turn < 100; ++turn) queue.pop();
    queue.measure(now, true);
  }
  EXPECT_EQ(queue.room(Queue::with_puts), 500 - 400);
  EXPECT_GT(queue.room(Queue::without_puts), kPlenty);

  queue.measure(2 * kSecond, false);
  EXPECT_GT(queue.room(Queue::with_puts), kPlenty) << "time without a quorum says nothing";
}

TEST(Queue, AFloodOfOneKindStopsNoOther) {
  constexpr std::array kKinds{Queue::without_puts, Queue::with_puts, Queue::bulk};
  Queue queue;
  for (const Queue::Kind kind : kKinds) {
    for (int count = 0; count < 1'000; ++count) queue.push(kind, kind, false);
  }
  std::array<int, kKinds.size()> turns{};
  for (int turn = 0; turn < 80; ++turn) ++turns.at(queue.pop());
  EXPECT_EQ(turns, (std::array{40, 30, 10}));
}

}  // namespace
}  // namespace hollowmere::admission
