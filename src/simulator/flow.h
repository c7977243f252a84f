#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "simulator/meter.h"
#include "simulator/simulate.h"

namespace hollowmere::simulator {

// The instances of one chain, on its grant, its standby or second copy, and the fallbacks that a failure starts.
// Aligned so that threads which run neighbouring flows do not write to one cache line.
class alignas(64) Flow {
 public:
  Flow(const Plant& plant, const Chain& chain, const Settings& settings);

  // The grants that carry its messages.
  [[nodiscard]] std::vector<const Grant*> grants() const;
  // From now on it spends the capacity of those resources that have a meter.
  void attach(std::map<ResourceIndex, Meter>& meters);

  [[nodiscard]] bool done() const { return cycle_ == settings_.cycles; }
  [[nodiscard]] Micros next_release_us() const;
  // Takes the next instance from its release to its end.
  void run_cycle();
  [[nodiscard]] const Delivery& delivery() const { return delivery_; }

 private:
  // Best first: a chain's cycle ends as the best of its copies does.
  enum class Fate : std::uint8_t { on_time, late, lost, no_path };

  struct Leg {
    const Hop* hop;
    std::int64_t work;
    Micros clock_ahead_us;  // of the node that sends or computes
    Micros delay_us;
    const Jitter* jitter;
    Meter* meter;
    bool fails = false;
    // If it has a seat.
    Meter::BatchKind batch;
    std::size_t stage = 0;
  };

  struct Path {
    GrantPtr grant;
    std::vector<Leg> legs;
    std::vector<Grant> instances;  // if it has a rate
    Micros from_us = -kNever;      // it carries only the instances whose turn on hop `kept_at` comes then or later
    std::uint32_t kept_at = 0;
  };

  [[nodiscard]] std::optional<Path> trace(const GrantPtr& grant) const;
  void add_fallback(const Grant& fallback, const Failure& failure);
  [[nodiscard]] Micros clock_ahead_us(NodeIndex node) const;
  [[nodiscard]] double draw(std::uint64_t instance, std::size_t copy, std::size_t place, std::size_t places) const;
  [[nodiscard]] Fate travel(std::size_t copy, std::uint64_t instance) const;

  const Plant& plant_;
  const Spec& spec_;
  const Settings& settings_;
  const Jitter& source_jitter_;
  Micros source_ahead_us_;
  std::uint64_t key_;
  std::vector<Path> paths_;
  std::uint64_t cycle_ = 0;
  std::uint64_t missed_in_a_row_ = 0;
  Delivery delivery_;
};

}  // namespace hollowmere::simulator
