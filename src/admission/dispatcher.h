#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "planning/pool.h"

namespace hollowmere::admission {

// Chooses the admission thread for a short request. A thread's queue is first come, first served, so each is given only
// as much as it has lately finished in a few milliseconds. The rest waits where a newcomer can still go first.
class Dispatcher {
 public:
  explicit Dispatcher(const planning::Pool& pool) : pool_(pool) {}

  [[nodiscard]] bool has_room(Micros now) const;
  // Chains from one zone compete for the same slots, so they go to the same thread, which sees its own plans.
  // There must be room.
  [[nodiscard]] std::size_t choose(std::uint32_t zone, Micros now) const;
  void on_finished(std::size_t thread, Micros now);

 private:
  [[nodiscard]] std::size_t width() const { return pool_.width(planning::Lane::admission); }
  [[nodiscard]] bool has_room(std::size_t thread, Micros now) const;

  const planning::Pool& pool_;
  std::vector<std::deque<Micros>> finished_;  // by thread: when, newest first
};

}  // namespace hollowmere::admission
