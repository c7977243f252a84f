#pragma once

#include <absl/container/btree_map.h>
#include <map>
#include <string>
#include <vector>

#include "admission/context.h"

namespace hollowmere::admission {

bool is_starting(const Chain& chain);
// Its chain is starting, or is still in the change that the request has made.
bool is_undecided(const Result& result);
// Gives the result a later status of its chain, and a refusal if that shows its change aborted. False if the status is
// another spec's.
bool follow(const ChainPtr& chain, Result& result);

// Answers that are held back until their chains run, or have been replaced or ended.
class Starts {
 public:
  explicit Starts(Context& context) : context_(context) {}

  // Sends it at once if there is nothing to wait for.
  void hold(RequestId id, Answer answer, Micros arrived, bool awaits_commit);
  void on_change(const ChainPtr& chain);
  // After a snapshot, which skips changes.
  void recheck();
  void expire();
  [[nodiscard]] std::size_t size() const { return held_.size(); }

 private:
  struct Held {
    Answer answer;
    bool awaits_commit = false;
    std::size_t starting = 0;
    Micros until = 0;

    // Follows that step's chain to this status, and says whether the answer still waits for it.
    bool still_awaits(std::size_t step, const ChainPtr& chain);
  };
  struct Waiter {
    RequestId request = 0;
    std::size_t step = 0;
  };

  Context& context_;
  std::map<RequestId, Held> held_;
  absl::btree_map<std::string, std::vector<Waiter>> waiters_;
};

}  // namespace hollowmere::admission
