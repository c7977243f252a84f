#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string_view>

#include "base/clocks.h"
#include "ledger/tables.h"

namespace hollowmere::feed {

// Tells when a controller that has started has its agents back. An operator who restarts the next controller before
// then can leave agents with none. Once they are back, that stays so.
class ReturningAgents {
 public:
  // Longer than an agent waits between two tries. One that has not come by then cannot reach this controller.
  static constexpr Duration kPatience = std::chrono::seconds(10);

  // `connected` has the addresses of the agents that have a connection to this controller.
  void count(const ledger::Tables& tables, const absl::flat_hash_set<std::string_view>& connected, HostTime now);
  // How many it waits for, as of the last count. Nothing once the wait is over.
  [[nodiscard]] std::optional<std::size_t> awaited() const { return awaited_; }

 private:
  std::optional<std::size_t> awaited_ = 0;
  std::size_t fewest_ = SIZE_MAX;  // that were awaited so far
  HostTime fewest_since_;
};

}  // namespace hollowmere::feed
