#include "analysis/proof.h"

#include <fmt/format.h>
#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "analysis/hop_timing.h"
#include "analysis/pool.h"
#include "model/graph.h"
#include "model/state.h"

namespace hollowmere::analysis {
namespace {

// Rounding must not fail a grant whose bound equals the limit.
constexpr double kRounding = 1e-8;
// The least that Jitter::exceeds() gives for an exponential profile, whose tail falls a hundredfold with each p99.
constexpr double kFloor = 1e-300;
constexpr double kP99sToFloor = 150;

// The message has left a hop at `us`. With independent jitter the weight is the chance of that; otherwise it is the
// least sum of risks with which the message leaves no later.
struct Departure {
  Micros us;
  double weight;
};
using Departures = absl::InlinedVector<Departure, 32>;  // times ascend

// The chance that the message has not arrived by a time, asked for ascending times.
class Lateness {
 public:
  Lateness(const Departures& departures, const Jitter& jitter)
      : departures_(departures), jitter_(jitter), not_left_(departures.size() + 1) {
    // Summed from the small end, since a difference of sums would lose the tail.
    for (std::size_t i = departures.size(); i-- > 0;) not_left_[i] = not_left_[i + 1] + departures[i].weight;
  }

  [[nodiscard]] double total() const { return not_left_.front(); }

  double after(Micros us) {
    if (jitter_.exponential_p99_us > 0) return after_exponential(us);
    return jitter_.table.size() < departures_.size() ? sum_over_points(us) : sum_over_departures(us);
  }

 private:
  // Without memory, all that is on its way fades at one rate, so the departures need one pass in all.
  double after_exponential(Micros us) {
    for (; left_ < departures_.size() && departures_[left_].us <= us; ++left_) {
      fade_until(departures_[left_].us);
      on_its_way_ += departures_[left_].weight;
    }
    fade_until(us);
    // A tail falls no lower than its floor, so a departure that has reached it fades no more.
    for (; at_floor_ < left_; ++at_floor_) {
      const Departure& oldest = departures_[at_floor_];
      const double p99s = static_cast<double>(us - oldest.us) / jitter_.exponential_p99_us;
      if (p99s < kP99sToFloor) break;
      on_its_way_ = std::max(0.0, on_its_way_ - oldest.weight * std::pow(0.01, p99s));
      floors_ += oldest.weight * kFloor;
    }
    return on_its_way_ + floors_ + not_left_[left_];
  }

  [[nodiscard]] double sum_over_departures(Micros us) const {
    double late = 0;
    for (const Departure& departure : departures_) {
      late += departure.weight * jitter_.exceeds(static_cast<double>(us - departure.us));
    }
    return late;
  }

  // The worst jitter that a table allows is exactly one of its times, or endless. No table is a time of zero.
  [[nodiscard]] double sum_over_points(Micros us) const {
    const auto late_with = [&](double jitter_us) {
      const auto first = std::ranges::partition_point(
          departures_, [&](const Departure& departure) { return static_cast<double>(us - departure.us) >= jitter_us; });
      return not_left_[first - departures_.begin()];
    };
    if (jitter_.table.empty()) return late_with(0);
    double late = 0;
    double tail = 1;
    for (const Jitter::Point& point : jitter_.table) {
      late += (tail - point.tail) * late_with(point.us);
      tail = point.tail;
    }
    return late + tail * total();
  }

  void fade_until(Micros us) {
    if (on_its_way_ > 0) {
      on_its_way_ *= std::exp(static_cast<double>(now_ - us) * 2 * std::numbers::ln10 / jitter_.exponential_p99_us);
    }
    now_ = us;
  }

  const Departures& departures_;
  const Jitter& jitter_;
  absl::InlinedVector<double, 33> not_left_;
  std::size_t left_ = 0;
  std::size_t at_floor_ = 0;
  double on_its_way_ = 0;
  double floors_ = 0;
  Micros now_ = 0;
};

// Carries the chances of the departures over one hop, and returns the chance of being dropped there.
double carry_chances(const Departures& before, const Jitter& jitter, const HopTiming& step, Micros slot_us,
                     Departures& after) {
  Lateness lateness(before, jitter);
  double later = lateness.total();
  for (const Chance& chance : step.chances) {
    const double tail = lateness.after(chance.ready * slot_us);
    const Micros us = chance.done * slot_us + step.delay_us;
    if (tail >= later) continue;
    if (after.empty() || after.back().us != us) after.push_back({us, 0});
    after.back().weight += later - tail;
    later = tail;
  }
  return later;
}

double least_risk(const Departures& departures, const Jitter& jitter, Micros us) {
  double least = 1;
  for (const Departure& departure : departures) {
    if (departure.us > us) break;
    least = std::min(least, departure.weight + jitter.exceeds(static_cast<double>(us - departure.us)));
  }
  return least;
}

void carry_risks(const Departures& before, const Jitter& jitter, const HopTiming& step, Micros slot_us,
                 Departures& after) {
  for (const Chance& chance : step.chances) {
    const double risk = least_risk(before, jitter, chance.ready * slot_us);
    // Leaving later is worth keeping only for a smaller risk.
    if (after.empty() || risk < after.back().weight) after.push_back({chance.done * slot_us + step.delay_us, risk});
  }
}

double path_bound(const Plant& plant, const Spec& spec, Message sent, std::span<const HopTiming> timings,
                  const Path& path, Micros allowed_us) {
  const bool independent = treats_as_independent(plant, spec);
  const Micros slot_us = plant.timing().slot_us;
  const Jitter* jitter = &plant.jitter(plant.nodes()[source_of(sent)].jitter);
  Departures first{{delay_of(spec, sent), independent ? 1.0 : 0.0}};
  Departures second;
  Departures* before = &first;
  Departures* after = &second;
  double dropped = 0;
  const auto carry = [&](const HopTiming& step) {
    after->resize(0);
    if (independent) {
      dropped += carry_chances(*before, *jitter, step, slot_us, *after);
    } else {
      carry_risks(*before, *jitter, step, slot_us, *after);
    }
    std::swap(before, after);
    jitter = step.jitter;
  };
  for (const HopIndex hop : path) {
    if (!timings[hop].is_onward) carry(timings[hop]);
    if (const auto& end = timings[hop].segment_end)
      carry({{Chance{end->slot, end->slot}}, end->travel_us, &plant.jitter(kNoJitter)});
  }
  if (!independent) return least_risk(*before, *jitter, allowed_us);
  return std::min(1.0, dropped + Lateness(*before, *jitter).after(allowed_us));
}

}  // namespace

// A hop is done no sooner for a message that comes later, so a result is late only if some path to it is late by
// itself. The sum of the paths' bounds thus needs no independence between them.
SinkBounds miss_bounds(const Plant& plant, const Spec& spec, const Grant& grant) {
  const Walk hops = walk(spec, grant);
  absl::InlinedVector<HopTiming, 12> timings;
  timings.reserve(hops.size());
  for (const WalkedHop& hop : hops) timings.push_back(timing_of(plant, spec, grant, hop));
  SinkBounds bounds;
  for (const Sink& sink : sinks_of(spec)) {
    std::optional<double>& bound = bounds.emplace_back();
    const std::optional<HopIndex> arrival = arrival_at(plant, hops, sink);
    if (!arrival) continue;
    double sum = 0;
    for (const Path& path : paths_to(hops, *arrival)) {
      sum +=
          path_bound(plant, spec, hops[path.front()].message, timings, path, time_allowed_us(spec, sink.deadline_us));
    }
    bound = std::min(sum, 1.0);
  }
  return bounds;
}

double miss_bound(const Plant& plant, const Spec& spec, const Grant& grant) {
  return std::ranges::max(miss_bounds(plant, spec, grant)).value_or(1);
}

std::optional<std::string> proof_fault(const Plant& plant, const Spec& spec, const Grant& grant) {
  if (auto fault = path_fault(plant, spec, grant)) return fault;
  const double allowed = std::min(spec.max_miss, kMaxMiss);
  if (spec.pool && beyond_rate_bound(spec.pool, spec.trigger) > allowed * (1 + kRounding))
    return "its pool's frames are too likely to be beyond its rate";
  const double bound = miss_bound(plant, spec, grant);
  if (bound <= allowed * (1 + kRounding)) return std::nullopt;
  return fmt::format("it may miss {:.3g} of its cycles, and {:.3g} is allowed", bound, allowed);
}

}  // namespace hollowmere::analysis
