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

std::vector<protocol::NodesRelayKey> RelayKeys::next_older_than(Micros time_us) {
  constexpr std::size_t kMostAtOnce = 64;
  std::vector<protocol::NodesRelayKey> keys;
  for (std::size_t left = by_node_.size(); left > 0 && keys.size() < kMostAtOnce; --left) {
    next_ = (next_ + 1) % by_node_.size();
    if (const auto& known = by_node_[next_]; known && known->heard_us < time_us) keys.push_back(*known);
  }
  return keys;
}

}  // namespace hollowmere::health
