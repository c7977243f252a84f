#pragma once

#include <gtest/gtest.h>

namespace hollowmere {

// Marks a test's last check as expected to fail, for a bug in the README's known issues.
inline void expected_failure(const char* bug, bool promise_holds) {
  EXPECT_FALSE(promise_holds) << bug << " no longer shows, so take its mark off";
}

}  // namespace hollowmere
