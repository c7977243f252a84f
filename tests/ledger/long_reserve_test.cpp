// The reserve of a resource on which a slow chain has made the row long.

#include <gmock/gmock.h>

#include <ctime>
#include <map>
#include <random>

#include "model/reserve.h"

namespace hollowmere {
namespace {

constexpr std::int32_t kSlots = 20'000;

TEST(LongReserve, HoldsTheMostThatAnyOnePartDraws) {
  constexpr std::array kPeriods{40, 80, 80, 200, 4'000, 10'000, kSlots};
  std::mt19937 dice(1);
  const auto below = [&](std::size_t bound) { return static_cast<std::int32_t>(dice() % bound); };
  Reserve reserve;
  std::vector<std::int32_t> booked(kSlots);
  std::vector<Draw> held;
  for (int step = 0; step < 300; ++step) {
    if (held.empty() || below(100) < (step < 200 ? 70 : 10)) {
      const std::int32_t period = kPeriods.at(below(kPeriods.size()));
      held.push_back({0, static_cast<PartIndex>(below(4)), period, below(period), 1 + below(100), 1 + below(3)});
      reserve.add({&held.back(), 1}, booked);
    } else {
      std::swap(held[below(held.size())], held.back());
      reserve.remove({&held.back(), 1}, booked);
      held.pop_back();
    }
    std::map<PartIndex, std::vector<std::int32_t>> by_part;
    for (const Draw& draw : held) add_draw(draw, 1, std::span(by_part.try_emplace(draw.part, kSlots).first->second));
    std::vector<std::int32_t> most(kSlots);
    for (const auto& [part, row] : by_part) std::ranges::transform(most, row, most.begin(), std::ranges::max);
    ASSERT_TRUE(booked == most) << step;
  }
}

// The least processor time, of a few tries, that it takes to book the highest draw and release it again.
std::clock_t time_beside(PartIndex parts) {
  Reserve reserve;
  std::vector<std::int32_t> booked(kSlots);
  for (PartIndex part = 0; part < parts; ++part) reserve.add(std::array{Draw{0, part, 80, 0, 20, 1}}, booked);
  const std::array highest{Draw{0, parts, 80, 0, 20, 2}};
  std::clock_t least = INT32_MAX;
  for (int tried = 0; tried < 5; ++tried) {
    const std::clock_t began = std::clock();
    for (int repeat = 0; repeat < 20; ++repeat) {
      reserve.add(highest, booked);
      reserve.remove(highest, booked);
    }
    least = std::min(least, std::clock() - began);
  }
  return least;
}

// N1636. Each of the other parts' quick fallbacks used to cost as much as the one that changes.
TEST(LongReserve, AChangeDoesNotRepeatTheOtherFallbacksThroughTheRow) {
  EXPECT_LT(time_beside(200), 10 * time_beside(1));
}

}  // namespace
}  // namespace hollowmere
