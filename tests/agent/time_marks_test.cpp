#include "agent/time_marks.h"

#include <gtest/gtest.h>

namespace hollowmere::agent {
namespace {

// The table can come a moment before a clock names the era.
TEST(FirstTimeMark, N2035WaitsForTheNameOfItsEra) {
  TimeMarks marks({});
  std::ignore = marks.next({.cluster = 1, .plant_us = kSecond});
  EXPECT_EQ(marks.next({.cluster = 1, .era = 7, .plant_us = 2 * kSecond}).value().era, 7);
}

}  // namespace
}  // namespace hollowmere::agent
