#pragma once

#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "simulation/agents.h"
#include "simulation/breakdowns.h"

namespace hollowmere::simulation {

// Holds each call of a stage against the ledger's bookings, since a booking is the latest time:
//
// - A call that begins before its booked slots ends no later than they do.
// - Neither such a call nor one of a frame that came late takes a lane that another frame needs in its booked slots.
// - A frame that came in time is done by the end of its slots, unless its own host has just stalled or had a sick
//   model.
// - No word reaches a sink before the time that it has asked for.
//
// Whether a frame then reaches its sink in time is for the accounting to say.
class BookedTimes {
 public:
  BookedTimes(World& world, Record& record, Agents& agents, const Breakdowns& breakdowns);

 private:
  // Counted from the release.
  struct Booking {
    Micros from_us = 0;
    Micros until_us = 0;
    bool is_one_chance = false;  // so the call is due at `from_us`
    std::int32_t release_us = 0;
    bool operator==(const Booking&) const = default;
  };
  // In plant time, as the agent has it.
  struct Use {
    Micros from_us = 0;
    Micros until_us = 0;
    std::string program;
    bool is_unbooked = false;
  };

  void note(const Holding& holding);
  void note(NodeIndex node, const Machine::Called& call);
  void note(const attachment::Program& sink, const attachment::Result& result, Micros now);
  [[nodiscard]] bool has_had(Breakdowns::Kind kind, Micros since) const;
  [[nodiscard]] bool was_skewed(NodeIndex node, Micros since) const;
  void require_lanes(NodeIndex node, const Use& use);

  World& world_;
  const Record& record_;
  const Breakdowns& breakdowns_;
  // By chain, node and stage. Nothing once it has had two, since a call does not say which it is for.
  std::map<std::tuple<std::string, NodeIndex, std::size_t>, std::optional<Booking>> bookings_;
  std::map<std::pair<std::string, std::string>, Micros> holds_us_;  // by chain and sink: the least of any grant
  std::map<NodeIndex, std::vector<Use>> uses_;                      // recent ones
  std::map<NodeIndex, Micros> jumped_at_;                           // when that offset last changed
  std::map<NodeIndex, Micros> offsets_us_;  // of each agent's plant time from the world's, at its last call
};

}  // namespace hollowmere::simulation
