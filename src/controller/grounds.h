#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <string>
#include <vector>

#include "model/health.h"
#include "replica/types.h"

namespace hollowmere::controller {

// A verdict and what it rested on, for the operator's log. It shows where the time went if one was late.
struct Grounds {
  // The latest from the agent of the node, or of one end of the link.
  struct Word {
    std::string node;
    replica::Member controller = 0;   // that heard it
    Micros age_us = 0;                // since then
    std::optional<Micros> silent_us;  // for how long it had missed the link by then, if at all
  };

  std::string part;
  bool is_link = false;
  Condition condition = Condition::healthy;
  std::vector<Word> words;
  Micros commit_us = 0;  // from the hearing until the ledger had it
};

boost::json::object describe(const Grounds& grounds);

}  // namespace hollowmere::controller
