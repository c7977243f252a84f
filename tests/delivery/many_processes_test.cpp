// What becomes of the counts when agents have restarted very often.

#include <gtest/gtest.h>

#include "delivery/store.h"
#include "support/known.h"

namespace hollowmere::delivery {
namespace {

TEST(ManyProcesses, N352TheFirstOnesCyclesStayCounted) {
  Store store;
  const auto on_time = [&] {
    std::uint64_t sum = 0;
    for (const auto& rows : store.counts().tallies) sum += rows->empty() ? 0 : rows->front().on_time;
    return sum;
  };
  const auto start = [&](Micros second, std::vector<Delivery> rows) {
    store.merge({.boot = static_cast<std::uint64_t>(second),
                 .nodes = {0},
                 .from_us = second * kSecond,
                 .counted_us = second * kSecond + 1,
                 .chains = std::make_shared<const std::vector<Delivery>>(std::move(rows))});
  };
  start(1, {{.id = "c", .on_time = 100}});
  for (Micros second = 2; second <= 16'384; ++second) start(second, {});
  ASSERT_EQ(on_time(), 100);
  start(16'385, {});
  expected_failure("N352", on_time() == 100);
}

}  // namespace
}  // namespace hollowmere::delivery
