#pragma once

#include <boost/json/object.hpp>
#include <string>
#include <vector>

#include "replay/record.h"
#include "replay/temporary_cluster.h"
#include "workload/generate.h"

namespace hollowmere::lab {

struct PromiseCheck {
  std::string promise;
  bool kept = false;
  std::string evidence;
};

struct DemoResult {
  boost::json::object report;
  std::vector<PromiseCheck> checks;  // on the six promises, in order
};

// Plays a scenario that restores all its faults, then puts the cluster in doubt, and judges what it saw.
// The record, if there is one, gets the scenario's part.
DemoResult check_promises(const TemporaryCluster& cluster, const workload::Workload& workload,
                          const cluster::Progress& progress, Record* record);

}  // namespace hollowmere::lab
