#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "model/graph.h"
#include "model/walk.h"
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
  [[nodiscard]] Delivery delivery() const;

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
    Message message = Message::none;
    absl::InlinedVector<HopIndex, 2> after;
    std::size_t inputs_needed = 1;
    Micros deadline_us = 0;  // the latest of the sinks that it leads to
    // If it has a seat.
    Meter::BatchKind batch;
  };

  struct Path {
    GrantPtr grant;
    std::vector<Leg> legs;
    std::vector<Grant> instances;  // if it has a rate
    Micros from_us = -kNever;      // it carries only the instances whose turn on their own hops comes then or later
    std::uint32_t kept_at = 0;
    absl::InlinedVector<std::optional<HopIndex>, 1> arrivals;  // by sink
  };

  // A message that has left a hop, or why there is none.
  struct Arrival {
    Micros at_us = kNever;
    Fate miss = Fate::late;
  };
  // One instance on one path. Times are true times from the start of its period.
  struct Journey {
    const Path& path;
    const Grant& grant;
    std::size_t copy;
    std::uint64_t instance;
    Micros origin_us;
    Micros release_us;
  };

  struct Tally {
    Delivery delivery;
    std::uint64_t missed_in_a_row = 0;
    Fate fate = Fate::no_path;  // of this cycle
  };

  [[nodiscard]] std::optional<Path> trace(const GrantPtr& grant) const;
  [[nodiscard]] bool continues(const Walk& hops, const WalkedHop& hop) const;
  [[nodiscard]] Leg leg_of(const Grant& grant, const WalkedHop& hop) const;
  void add_fallback(const Grant& fallback, const Failure& failure);
  [[nodiscard]] Micros clock_ahead_us(NodeIndex node) const;
  [[nodiscard]] double draw(std::uint64_t instance, std::size_t copy, std::size_t place, std::size_t places) const;
  void travel(std::size_t copy, std::uint64_t instance);
  [[nodiscard]] Arrival gather(const Journey& journey, HopIndex hop) const;
  [[nodiscard]] Arrival pass(const Journey& journey, HopIndex hop, Arrival ready) const;

  const Plant& plant_;
  const Spec& spec_;
  const Settings& settings_;
  Sinks sinks_;
  std::uint64_t key_;
  std::vector<Path> paths_;
  std::uint64_t cycle_ = 0;
  std::vector<Tally> tallies_;     // by sink
  std::vector<Arrival> arrivals_;  // by hop, of the journey that is under way
};

}  // namespace hollowmere::simulator
