#include "health/relay_keys.h"

#include <tuple>

namespace hollowmere::health {

void RelayKeys::hear(const protocol::NodesRelayKey& word) {
  if (word.node >= by_node_.size()) by_node_.resize(word.node + 1);
  std::optional<protocol::NodesRelayKey>& known = by_node_[word.node];
  has_news_ |= !known || std::tie(known->key.high, known->key.low) != std::tie(word.key.high, word.key.low);
  known = word;
}

void RelayKeys::learn(const protocol::NodesRelayKey& word) {
  if (of(word.node) == nullptr || by_node_[word.node]->heard_us < word.heard_us) hear(word);
}

const protocol::RelayKey* RelayKeys::of(NodeIndex node) const {
  return node < by_node_.size() && by_node_[node] ? &by_node_[node]->key : nullptr;
}

std::vector<protocol::NodesRelayKey> RelayKeys::all() const {
  std::vector<protocol::NodesRelayKey> keys;
  for (const auto& known : by_node_) {
    if (known) keys.push_back(*known);
  }
  return keys;
}

std::vector<protocol::NodesRelayKey> RelayKeys::next_of(absl::FunctionRef<bool(NodeIndex)> is_silent) {
  constexpr std::size_t kMostAtOnce = 64;
  std::vector<protocol::NodesRelayKey> keys;
  for (std::size_t left = by_node_.size(); left > 0 && keys.size() < kMostAtOnce; --left) {
    if (++next_ >= by_node_.size()) next_ = 0;
    if (is_silent(next_) && by_node_[next_]) keys.push_back(*by_node_[next_]);
  }
  return keys;
}

}  // namespace hollowmere::health
