#pragma once

#include <boost/json/object.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "health/evidence.h"
#include "health/ways_in_use.h"
#include "ledger/command.h"

namespace hollowmere::health {

// A verdict and what it rested on, for the operator's log. It shows where the time went if one was late.
struct VerdictRecord {
  // The latest from the node, or from one end of the link or of a way over the part.
  struct Witness {
    std::string node;
    std::optional<std::uint32_t> controller;
    Duration age{};
    std::optional<protocol::LinkReport> report;
    Duration report_age{};  // of the state that it reports, by then
  };

  std::string part;
  bool is_link = false;
  Condition condition = Condition::healthy;
  std::optional<TreeIndex> tree;  // if the verdict is only on the witnesses' way in this tree
  std::vector<Witness> witnesses;
  Duration commit{};  // from the verdict until the ledger had it
};

// `ways` is null in a plant without segments.
VerdictRecord record_of(const ledger::SetHealth::Verdict& verdict, const Plant& plant, const Evidence& evidence,
                        PlantTime now, const WaysInUse* ways = nullptr);
VerdictRecord record_of_way(const ledger::BadWay& verdict, const Plant& plant, const Evidence& evidence, PlantTime now);

boost::json::object describe(const VerdictRecord& record);

}  // namespace hollowmere::health
