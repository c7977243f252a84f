#pragma once

#include <cstdint>
#include <stdexcept>

#include "base/containment.h"
#include "job_pool/progress.h"
#include "ledger/tables.h"

namespace hollowmere::api {

struct WhatIfGivenUp : std::runtime_error {
  WhatIfGivenUp(Reason why, const std::string& message) : std::runtime_error(message), reason(why) {}

  Reason reason;
};

// While it lives, its thread throws WhatIfGivenUp at a safe point once the work has taken too much memory or time, or
// is abandoned. A few megabytes of a question can stand for gigabytes of slots, so the memory is measured.
class WhatIfBudget {
 public:
  // For all what-ifs in progress together, beyond the copies of the cluster's own ledger that each may need.
  static constexpr std::int64_t kSharedBytes = std::int64_t{768} << 20;
  static constexpr Micros kLongest = 600 * kSecond;

  WhatIfBudget(const ledger::Tables& stored, job_pool::Progress& progress, Micros longest = kLongest);
  ~WhatIfBudget();
  WhatIfBudget(const WhatIfBudget&) = delete;
  WhatIfBudget& operator=(const WhatIfBudget&) = delete;

 private:
  void look();
  [[noreturn]] void give_up(Reason reason, const std::string& message);

  job_pool::Progress& progress_;
  Micros longest_;
  Micros began_;
  Micros next_look_ = 0;
  std::int64_t free_up_to_;  // the thread's memory above this counts against the shared bytes
  std::int64_t shared_ = 0;
  Supervisor supervisor_{[this](std::string_view /*chain*/) { look(); }};
};

}  // namespace hollowmere::api
