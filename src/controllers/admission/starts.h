#pragma once

#include <absl/container/btree_map.h>
#include <map>
#include <string>
#include <vector>

#include "admission/context.h"

namespace hollowmere::admission {

bool is_starting(const Chain& chain);
// Gives the result a later status of its chain. False if that is another spec's, which tells only of a failed trial.
bool follow(const ChainPtr& chain, Result& result);

// Answers that are held back until their chains run, or have been replaced or ended.
class Starts {
 public:
  explicit Starts(Context& context) : context_(context) {}

  // Sends it at once if none of its chains is starting.
  void hold(RequestId id, Answer answer, Micros arrived);
  void on_change(const ChainPtr& chain);
  // After a snapshot, which skips changes.
  void recheck();
  void expire();
  [[nodiscard]] std::size_t size() const { return held_.size(); }

 private:
  struct Held {
    Answer answer;
    std::size_t starting = 0;
    Micros until = 0;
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
