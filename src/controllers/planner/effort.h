#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace hollowmere::planner {

// Bounds a search by counting its work, so that the result does not depend on a clock. A unit is about a nanosecond.
// What is cached counts the same whether it is there or not, so the result does not depend on earlier requests either.
class Effort {
 public:
  void allow(std::int64_t units) { left_ = is_abandoned() ? -1 : std::min(units, most_used_ - used_); }
  void spend(std::int64_t units) {
    left_ -= units;
    used_ += units;
  }
  // By all searches so far.
  [[nodiscard]] std::int64_t used() const { return used_; }
  [[nodiscard]] bool is_over_budget() const { return used_ > most_used_; }
  [[nodiscard]] bool spent() const { return left_ < 0; }
  [[nodiscard]] std::int64_t left() const { return left_; }
  // While the flag is set, nothing is allowed, so every further search ends at once. Null for none.
  void heed(const std::atomic<bool>* abandoned) { abandoned_ = abandoned; }
  [[nodiscard]] const std::atomic<bool>* heeded() const { return abandoned_; }
  [[nodiscard]] bool is_abandoned() const { return abandoned_ != nullptr && *abandoned_; }

 private:
  friend class Budget;

  const std::atomic<bool>* abandoned_ = nullptr;
  std::int64_t left_ = 0;
  std::int64_t used_ = 0;
  std::int64_t most_used_ = INT64_MAX / 2;
};

// For as long as it lives, all searches together get no more than so many units. Those do not count against an outer
// budget.
class Budget {
 public:
  static constexpr std::int64_t kAmple = INT64_MAX / 4;

  Budget(Effort& effort, std::int64_t units) : effort_(effort), outer_left_(effort.most_used_ - effort.used_) {
    effort_.most_used_ = effort_.used_ + units;
  }
  ~Budget() { effort_.most_used_ = effort_.used_ + outer_left_; }
  Budget(const Budget&) = delete;
  Budget& operator=(const Budget&) = delete;

 private:
  Effort& effort_;
  std::int64_t outer_left_;
};

}  // namespace hollowmere::planner
