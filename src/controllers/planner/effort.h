#pragma once

#include <atomic>
#include <cstdint>

namespace hollowmere::planner {

// Bounds a search by counting its work, so that the result does not depend on a clock. A unit is about a nanosecond.
// What is cached counts the same whether it is there or not, so the result does not depend on earlier requests either.
class Effort {
 public:
  void allow(std::int64_t units) { left_ = is_abandoned() ? -1 : units; }
  void spend(std::int64_t units) { left_ -= units; }
  [[nodiscard]] bool spent() const { return left_ < 0; }
  [[nodiscard]] std::int64_t left() const { return left_; }
  // While the flag is set, nothing is allowed, so every further search ends at once. Null for none.
  void heed(const std::atomic<bool>* abandoned) { abandoned_ = abandoned; }
  [[nodiscard]] const std::atomic<bool>* heeded() const { return abandoned_; }
  [[nodiscard]] bool is_abandoned() const { return abandoned_ != nullptr && *abandoned_; }

 private:
  const std::atomic<bool>* abandoned_ = nullptr;
  std::int64_t left_ = 0;
};

}  // namespace hollowmere::planner
