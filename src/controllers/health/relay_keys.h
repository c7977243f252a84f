#pragma once

#include <absl/functional/function_ref.h>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/relay_proof.h"

namespace hollowmere::health {

// The keys that prove relayed reports (protocol/relay_proof.h). One is needed just when its agent cannot be heard, so a
// controller also keeps them on its disk, and tells the others those of the agents that are silent.
class RelayKeys {
 public:
  // From the agent's own heartbeat, which holds whatever was known.
  void hear(const protocol::NodesRelayKey& word);
  // From the disk or another controller, which holds only if it is newer.
  void learn(const protocol::NodesRelayKey& word);

  // Null if none is known.
  [[nodiscard]] const protocol::RelayKey* of(NodeIndex node) const;
  [[nodiscard]] std::vector<protocol::NodesRelayKey> all() const;
  // A few of those whose agents are silent. Each call goes on where the last one ended.
  [[nodiscard]] std::vector<protocol::NodesRelayKey> next_of(absl::FunctionRef<bool(NodeIndex)> is_silent);
  // Whether a key has changed since the last call.
  [[nodiscard]] bool take_news() { return std::exchange(has_news_, false); }

 private:
  std::vector<std::optional<protocol::NodesRelayKey>> by_node_;
  std::size_t next_ = 0;
  bool has_news_ = false;
};

}  // namespace hollowmere::health
