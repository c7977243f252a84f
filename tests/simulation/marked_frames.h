#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "model/queues.h"
#include "simulation/agents.h"

namespace hollowmere::simulation {

// Watches each parcel that an agent sends with the reserved mark, and requires that no port of a passive switch can get
// more of them than it has room for:
//
// - Each is of a segment that the ledger has booked at some time, and keeps to that segment's pacer.
// - If that segment has been freed since, it still fits its ports beside all booked segments that have begun to mark.
class MarkedFrames {
 public:
  MarkedFrames(World& world, Record& record, Agents& agents);

  // For scripts: the parcels so far that held a part of one of that chain's messages.
  [[nodiscard]] std::int64_t marked(const std::string& chain) { return counts_[{chain, true}]; }
  [[nodiscard]] std::int64_t unmarked(const std::string& chain) { return counts_[{chain, false}]; }

 private:
  struct Known {
    Holding holding;
    bool is_freed = false;
  };
  // A segment that has sent a marked parcel.
  struct InUse {
    Flow flow;
    Micros until = 0;  // in the world's time: its last parcel may be in a queue
  };

  void note(const ledger::StatusChange& change);
  void note(const Machine::Sent& parcel);
  void require_pace(const Machine::Sent& parcel, const Grant& grant, const PortDraw& first);
  void require_room(GrantId sending);

  World& world_;
  const Record& record_;
  std::map<GrantId, Known> grants_;
  std::map<std::pair<GrantId, HopIndex>, InUse> in_use_;
  // By pacer: the sender's time at its last parcel, and by how many microseconds it was then ahead of its rate.
  std::map<std::tuple<ChainKey, NodeIndex, Message, std::uint16_t>, std::pair<Micros, double>> leads_;
  std::map<std::pair<std::string, bool>, std::int64_t> counts_;
};

}  // namespace hollowmere::simulation
