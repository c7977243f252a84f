#pragma once

#include <mutex>

#include "api/outages.h"
#include "api/refusals.h"

namespace hollowmere::api {

// The outages and refusals of the ledger's history, joined once for all calls. For any thread.
class Activity {
 public:
  // Gives what `use` gives. It sees at least the outages of these tables.
  template <class Use>
  auto with_outages(const ledger::Tables& tables, Use use) {
    const std::lock_guard lock(mutex_);
    outages_.catch_up(tables);
    return use(std::as_const(outages_));
  }

  template <class Use>
  auto with_refusals(const ledger::Tables& tables, Use use) {
    const std::lock_guard lock(mutex_);
    refusals_.catch_up(tables);
    return use(std::as_const(refusals_));
  }

 private:
  std::mutex mutex_;
  Outages outages_;
  Refusals refusals_;
};

}  // namespace hollowmere::api
