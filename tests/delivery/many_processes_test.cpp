// What becomes of the counts when agents have restarted very often.

#include <gtest/gtest.h>

#include "delivery/store.h"

namespace hollowmere::delivery {
namespace {

// Each process has counted one cycle.
void run_processes(Store& store, Micros first, Micros last) {
  for (Micros second = first; second <= last; ++second) {
    store.merge({.boot = static_cast<std::uint64_t>(second),
                 .nodes = {static_cast<NodeIndex>(second % 2)},
                 .from_us = second * kSecond,
                 .counted_us = second * kSecond + 1,
                 .chains = std::make_shared<const std::vector<Delivery>>(1, Delivery{.id = "c", .on_time = 1})});
  }
}

std::uint64_t on_time(const Store& store) { return add_up(store.counts().tallies).at(0).on_time; }

void pull(Store& store, const Store& other) {
  for (const SinkRecord& record : other.records_other_than(store.digests())) store.merge(record);
}

TEST(ManyProcesses, TheirCyclesStayCountedInAFewRecords) {
  Store store;
  run_processes(store, 1, 17'000);
  store.sum_up_old_records();
  EXPECT_EQ(on_time(store), 17'000);
  EXPECT_LT(store.digests().size(), 10);
}

TEST(ManyProcesses, ControllersThatHaveSummedUpAtOtherTimesCountNothingTwice) {
  Store old_disk;
  run_processes(old_disk, 1, 17'000);
  Store early = old_disk;
  early.sum_up_old_records();
  run_processes(early, 17'001, 17'100);
  Store late;
  run_processes(late, 1, 17'050);
  late.sum_up_old_records();
  for (Store* store : {&late, &early, &old_disk}) {
    for (const Store* other : {&old_disk, &early, &late}) pull(*store, *other);
    EXPECT_EQ(on_time(*store), 17'100);
  }
  EXPECT_EQ(old_disk.digests(), late.digests());
}

}  // namespace
}  // namespace hollowmere::delivery
