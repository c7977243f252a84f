#pragma once

#include <map>
#include <optional>
#include <vector>

#include "admission/context.h"
#include "admission/plan_request.h"
#include "planning/pool.h"

namespace hollowmere::admission {

// Gets advice (advice.h) for refusals, by a dry run in the background. The refusal is decided meanwhile, and its answer
// leaves without the advice unless that is about to come. A client's own dry run waits longer.
class Advisor {
 public:
  Advisor(Context& context, planning::Pool& pool) : context_(context), pool_(pool) {}

  // The request has been planned, and lacks room. In a flood of refusals most get no advice.
  void begin(RequestId id, const Request& refused);
  // Passes the answer on, now or with its advice.
  void answer(RequestId id, Answer answer);
  // The request is answered by others.
  void forget(RequestId id);
  // Answers those that have waited long enough.
  void expire();
  [[nodiscard]] Micros next_expiry() const;

 private:
  // Advice may take a tenth of a thread's time, and a few at once.
  struct Ration {
    Micros paid_until = 0;
    int running = 0;
  };
  struct Case {
    bool dry_run = false;
    planning::ProgressPtr job;  // null once it has ended
    std::vector<Result> advised;
    std::optional<Answer> answer;
    Micros until = kNever;  // how long the answer waits
  };
  using Iterator = std::map<RequestId, Case>::iterator;

  void on_advised(RequestId id, std::vector<Result> advised);
  void close(Iterator entry);

  Context& context_;
  planning::Pool& pool_;
  std::map<RequestId, Case> cases_;
  // Apart, so that a dry run finds some left just after its client's change was refused.
  Ration for_changes_;
  Ration for_dry_runs_;
};

}  // namespace hollowmere::admission
