#pragma once

#include <absl/container/flat_hash_set.h>
#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <string>

#include "replay/replay.h"

namespace hollowmere::lab {

// What each fault of a recording did to the chains on its path, and what happened to chains without any fault.
struct FaultReport {
  boost::json::array faults;
  boost::json::object false_alarms;
  absl::flat_hash_set<std::string> on_failed_path;  // chains' ids
};

FaultReport report_faults(const Recording& recording);

}  // namespace hollowmere::lab
