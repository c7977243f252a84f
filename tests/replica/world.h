#pragma once

// Virtual time and chance for a simulation. Everything that happens in a run follows from its seed.
//
// A seed must keep its scene when the product changes, so no draw may depend on how many others the product has caused.
// The requests and faults are cued, each with a stream of its own. Whatever answers the product draws from
// `chance_for` or `noise_for`.

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <random>
#include <stdexcept>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/time.h"
#include "replica/chance.h"

namespace hollowmere::simulation {

// A broken promise.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// How often each fault and each rare path came up.
using Counts = std::map<std::string, std::uint64_t, std::less<>>;

class World : public Draws<World> {
 public:
  using Action = std::function<void()>;

  // While it lives, the world's draws come from another stream, so their number changes no draw that follows.
  class Aside {
   public:
    Aside(World& world, Chance chance) : world_(world), outer_(std::exchange(world.aside_, chance)) {}
    // Takes one draw from the present stream.
    explicit Aside(World& world) : Aside(world, Chance(world.bits())) {}
    ~Aside() { world_.aside_ = outer_; }
    Aside(const Aside&) = delete;
    Aside& operator=(const Aside&) = delete;

   private:
    World& world_;
    std::optional<Chance> outer_;
  };

  explicit World(std::uint64_t seed, bool tracing = false) : seed_(seed), random_(seed), tracing_(tracing) {}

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
  // For a step of the scene. It draws from a stream that is split off now.
  void cue_at(Micros time, Action action) {
    at(time, [this, chance = Chance(bits()), action = std::move(action)] {
      const Aside aside(*this, chance);
      action();
    });
  }
  void cue_after(Micros delay, Action action) { cue_at(now_ + delay, std::move(action)); }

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
      const std::optional<Chance> outer = std::exchange(aside_, std::nullopt);
      is_in_event_ = true;
      action();
      is_in_event_ = false;
      aside_ = outer;
    }
    return true;
  }
  void run_for(Micros span) {
    run_until(span, [] { return false; });
  }

  // From the stream of the innermost Aside, or else from the run's first stream.
  std::uint64_t bits() {
    if (aside_) return aside_->bits();
    require(!keeps_its_scene || !is_in_event_, "an event has drawn from no stream of its own");
    return random_();
  }
  // A new stream at each call: the next of those for this purpose and subject, which is a number or a name.
  template <class Subject = std::uint64_t>
  Chance chance_for(std::string_view purpose, const Subject& subject = {}) {
    const std::uint64_t key = scramble(scramble(seed_, purpose), subject);
    return Chance(scramble(key, uses_[key].count++));
  }
  // The same for what the product causes all the time, such as a message's delay. The count begins anew in each
  // millisecond, so one message more changes nothing for those of the next.
  template <class Subject>
  Chance noise_for(std::string_view purpose, const Subject& subject) {
    const std::uint64_t key = scramble(scramble(seed_, purpose), subject);
    const auto millisecond = static_cast<std::uint64_t>(now_ / kMillisecond);
    Uses& uses = uses_[key];
    if (uses.millisecond != millisecond) uses = {millisecond};
    return Chance(scramble(scramble(key, millisecond), uses.count++));
  }
  // For a subject that has no name.
  std::uint64_t new_subject() { return subjects_++; }

  void count(std::string_view what, std::uint64_t times = 1) {
    const auto found = counts_.find(what);
    (found != counts_.end() ? found->second : counts_[std::string(what)]) += times;
  }
  [[nodiscard]] const Counts& counts() const { return counts_; }

  bool keeps_its_scene = false;  // then no event may draw from the first stream
  bool traces_frames = false;    // too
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

  struct Uses {
    std::uint64_t millisecond = 0;
    std::uint64_t count = 0;
  };

  std::uint64_t seed_;
  std::mt19937_64 random_;
  std::optional<Chance> aside_;
  bool is_in_event_ = false;
  std::unordered_map<std::uint64_t, Uses> uses_;  // by purpose and subject
  std::uint64_t subjects_ = 0;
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
