#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "ledger/tables.h"

namespace hollowmere::api {

// The chains at one revision, sorted by id.
struct Roll {
  Revision revision = 0;
  bool with_retired = false;  // also those that hold nothing any more
  PlantPtr plant;
  std::vector<ChainPtr> chains;
};

using RollPtr = std::shared_ptr<const Roll>;

// The rolls that are being listed page by page, so that the later pages come from the same revision. For any thread.
class Pages {
 public:
  void keep(const RollPtr& roll);
  // Null if it is no longer kept.
  RollPtr find(Revision revision, bool with_retired);

  void forget(Micros unused_since);

 private:
  struct Kept {
    RollPtr roll;
    Micros used_us = 0;
  };

  std::mutex mutex_;
  std::map<std::pair<Revision, bool>, Kept> kept_;
};

}  // namespace hollowmere::api
