#pragma once

#include <boost/json/object.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "health/evidence.h"
#include "ledger/command.h"

namespace hollowmere::health {

// A verdict and what it rested on, for the operator's log. It shows where the time went if one was late.
struct VerdictRecord {
  // The latest from the node, or from one end of the link.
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
  std::vector<Witness> witnesses;
  Duration commit{};  // from the verdict until the ledger had it
};

VerdictRecord record_of(const ledger::SetHealth::Verdict& verdict, const Plant& plant, const Evidence& evidence,
                        PlantTime now);

boost::json::object describe(const VerdictRecord& record);

}  // namespace hollowmere::health
