#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "admission/context.h"
#include "admission/plan_request.h"
#include "job_pool/pool.h"

namespace hollowmere::admission {

// Gets advice (advice.h) for refusals, by a dry run in the background. A change waits only a moment for it, and
// not at all on a plant where it could not come by then. A client's own dry run waits longer.
class Advisor {
 public:
  // Gets that dry run's results, or none if they did not come in time.
  using Then = std::function<void(const std::vector<Result>& advised)>;

  Advisor(const Context& context, job_pool::Pool& pool) : context_(context), pool_(pool) {}

  // The request has been planned, and lacks room. In a flood of refusals most go on at once.
  void ask(const Request& refused, Then then);
  // Lets those go on that have waited long enough.
  void expire();
  [[nodiscard]] Micros next_expiry() const;

 private:
  // Advice may take a tenth of a thread's time, and a few at once.
  struct Ration {
    Micros paid_until = 0;
    int running = 0;
  };
  struct Case {
    job_pool::ProgressPtr job;
    Then then;
    Micros until = 0;
  };

  void close(std::uint64_t number, const std::vector<Result>& advised);

  const Context& context_;
  job_pool::Pool& pool_;
  std::map<std::uint64_t, Case> cases_;
  std::uint64_t next_case_ = 0;
  // Apart, so that a dry run finds some left just after its client's change was refused.
  Ration for_changes_;
  Ration for_dry_runs_;
};

// The ledger may have changed in between, so this gives the advised refusal only if it has the same reason.
RefusalPtr with_advice(const RefusalPtr& refusal, const Result& advised);

}  // namespace hollowmere::admission
