#pragma once

#include <absl/functional/function_ref.h>
#include <cstdint>
#include <functional>
#include <vector>

#include "base/tags.h"
#include "base/time.h"
#include "ledger/command_log.h"
#include "replica/types.h"

namespace hollowmere::controller {

// Repeated to the leader by a member that supports a higher feature version than the cluster uses.
struct FeatureOffer {
  std::uint32_t version = 0;
  TAGS(version = 1);
};

// Raises the cluster's feature version to the highest that every member and agent supports. See ledger/features.h.
class FeatureGate {
 public:
  using Send = std::function<void(replica::Member to, FeatureOffer)>;

  FeatureGate(replica::Member self, std::uint32_t members, std::uint32_t supported, ledger::CommandLog& log, Send send);

  void on_offer(replica::Member from, FeatureOffer offer, Micros now);
  // Call it many times a second while there is a leader. Only the leader's word on the agents counts.
  void tend(std::uint32_t in_use, replica::Member leader, Micros now,
            absl::FunctionRef<bool(std::uint32_t)> agents_support);

 private:
  struct Heard {
    std::uint32_t version = 0;
    Micros at = 0;
  };

  replica::Member self_;
  std::uint32_t supported_;
  ledger::CommandLog& log_;
  Send send_;
  std::vector<Heard> latest_;  // by member
};

}  // namespace hollowmere::controller
