#pragma once

// Virtual time and chance for a simulation. Everything that happens in a run follows from its seed.

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <functional>
#include <map>
#include <random>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/time.h"

namespace hollowmere::simulation {

// A broken promise.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// How often each fault and each rare path came up.
using Counts = std::map<std::string, std::uint64_t, std::less<>>;

class World {
 public:
  using Action = std::function<void()>;

  explicit World(std::uint64_t seed, bool tracing = false) : random_(seed), tracing_(tracing) {}

  [[nodiscard]] Micros now() const { return now_; }

  void at(Micros time, Action action) {
    if (free_slots_.empty()) {
      free_slots_.push_back(actions_.size());
      actions_.emplace_back();
    }
    actions_[free_slots_.back()] = std::move(action);
    events_.push_back({std::max(time, now_), ++order_, free_slots_.back()});
    free_slots_.pop_back();
    std::ranges::push_heap(events_, later);
  }
  void after(Micros delay, Action action) { at(now_ + delay, std::move(action)); }

  // Returns whether `done` came true within the limit.
  template <class Done>
  bool run_until(Micros limit, const Done& done) {
    const Micros end = now_ + limit;
    while (!done()) {
      if (events_.empty() || events_.front().time > end) {
        now_ = end;
        return false;
      }
      std::ranges::pop_heap(events_, later);
      const Event event = events_.back();
      events_.pop_back();
      const Action action = std::move(actions_[event.slot]);
      free_slots_.push_back(event.slot);
      steps_now_ = event.time == now_ ? steps_now_ + 1 : 0;
      require(steps_now_ < kMostStepsAtOnce, "time stands still");
      now_ = event.time;
      action();
    }
    return true;
  }
  void run_for(Micros span) {
    run_until(span, [] { return false; });
  }

  std::uint64_t bits() { return random_(); }
  std::uint32_t below(std::size_t bound) { return static_cast<std::uint32_t>(random_() % bound); }
  Micros between(Micros low, Micros high) { return low + static_cast<Micros>(random_() % (high - low + 1)); }
  // As likely to be near `low` as within a factor of two of `high`: short and long faults both matter.
  Micros spread(Micros low, Micros high) {
    const auto doublings = static_cast<std::size_t>(std::bit_width(static_cast<std::uint64_t>(high / low)));
    const Micros from = low << below(doublings);
    return between(from, std::min(high, 2 * from));
  }
  bool percent(unsigned chance) { return chance > 0 && below(100) < chance; }
  template <class Items>
  const auto& any_of(const Items& items) {
    return items[below(items.size())];
  }

  void count(std::string_view what, std::uint64_t times = 1) {
    const auto found = counts_.find(what);
    (found != counts_.end() ? found->second : counts_[std::string(what)]) += times;
  }
  [[nodiscard]] const Counts& counts() const { return counts_; }

  bool traces_frames = false;  // too
  [[nodiscard]] bool tracing() const { return tracing_; }
  template <class... Arguments>
  void trace(fmt::format_string<Arguments...> text, Arguments&&... arguments) const {
    if (tracing_) fmt::print("{:10} {}\n", now_, fmt::format(text, std::forward<Arguments>(arguments)...));
  }

  template <class... Arguments>
  void require(bool holds, fmt::format_string<Arguments...> otherwise, Arguments&&... arguments) const {
    if (holds) return;
    throw Violation(fmt::format("{} (at {} us)", fmt::format(otherwise, std::forward<Arguments>(arguments)...), now_));
  }

 private:
  static constexpr std::uint32_t kMostStepsAtOnce = 1'000'000;

  struct Event {
    Micros time = 0;
    std::uint32_t order = 0;
    std::uint32_t slot = 0;
  };
  static constexpr auto later = [](const Event& a, const Event& b) {
    return a.time != b.time ? a.time > b.time : a.order > b.order;
  };

  std::mt19937_64 random_;
  bool tracing_;
  Micros now_ = 0;
  std::uint32_t steps_now_ = 0;  // since time last moved
  std::uint32_t order_ = 0;
  std::vector<Event> events_;  // a heap, kept small by leaving the actions where they are
  std::vector<Action> actions_;
  std::vector<std::uint32_t> free_slots_;
  Counts counts_;
};

}  // namespace hollowmere::simulation
