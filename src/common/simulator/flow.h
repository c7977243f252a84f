#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "model/graph.h"
#include "model/walk.h"
#include "simulator/meter.h"
#include "simulator/network.h"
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
  // Its segments cross this network, which must outlive its last instance. The flow must not move from now on.
  void attach(Network& network);

  [[nodiscard]] bool done() const { return cycle_ == settings_.cycles; }
  [[nodiscard]] Micros next_release_us() const;
  // Takes the next instance from its release to its end, or as far as it can get before the network has carried it on.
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
    // If it begins a segment. Its `jitter` is then the sender's stall.
    Network::RouteId route = 0;
    Micros gives_way_us = kNever;  // when a fallback takes over its pacer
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
    bool is_known = true;  // not while the message, or one that leads to it, is in the network
  };
  // One instance on one path. Times are true times from the start of its period.
  struct Journey {
    const Path& path;
    const Grant& grant;
    std::size_t copy;
    std::uint64_t instance;
    Micros origin_us;
    Micros release_us;
    std::uint64_t cycle;
    absl::InlinedVector<Arrival, 12> arrivals;  // by hop
  };
  // An instance that has been released. Copies that have the same segment send it once.
  struct Instance {
    std::vector<Journey> journeys;
    absl::InlinedVector<std::pair<Network::RouteId, Arrival>, 2> sent;
    std::size_t in_network = 0;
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
  void hand_pacers_to(const Path& fallback);
  [[nodiscard]] double draw(const Journey& journey, std::uint64_t instance, std::size_t place) const;
  [[nodiscard]] std::optional<Journey> begin_journey(std::size_t copy) const;
  void advance(Journey& journey);
  Arrival cross(const Journey& journey, HopIndex place, Arrival arrival);
  void on_crossed(std::uint64_t cycle, std::size_t sending, Arrival arrival);
  void judge(const Journey& journey);
  void count_cycle();
  void count_ended_instances();
  [[nodiscard]] Arrival gather(const Journey& journey, HopIndex hop) const;
  [[nodiscard]] Arrival pass(const Journey& journey, HopIndex hop, Arrival ready) const;

  const Plant& plant_;
  const Spec& spec_;
  const Settings& settings_;
  Sinks sinks_;
  std::uint64_t key_;
  std::vector<Path> paths_;
  std::uint64_t cycle_ = 0;
  std::vector<Tally> tallies_;  // by sink
  Network* network_ = nullptr;  // if it has any segment
  std::deque<Instance> open_;   // the latest instances, from the oldest that is still in the network
};

}  // namespace hollowmere::simulator
