#pragma once

#include <cstdint>

namespace hollowmere::planner {

// Bounds a search by counting its work, so that the result does not depend on a clock. A unit is about a nanosecond.
// What is cached counts the same whether it is there or not, so the result does not depend on earlier requests either.
class Effort {
 public:
  void allow(std::int64_t units) { left_ = units; }
  void spend(std::int64_t units) { left_ -= units; }
  [[nodiscard]] bool spent() const { return left_ < 0; }
  [[nodiscard]] std::int64_t left() const { return left_; }

 private:
  std::int64_t left_ = 0;
};

}  // namespace hollowmere::planner
