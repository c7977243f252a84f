#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "protocol/way.h"

namespace hollowmere::feed {

// Tells each subscriber how to reach the agents at the far ends of its ways, and keeps that up to date. Any two agents
// on a network of passive switches may become neighbours, so their slices cannot list them all.
class Contacts {
 public:
  using Session = std::uint64_t;

  // Returns the sessions that must be told of it, since they know an earlier one.
  std::vector<Session> set(const protocol::Contact& contact);
  // Appends the node's contact to the session's messages, unless it has been told already.
  void introduce(NodeIndex node, Session session, std::string& messages);
  void forget(Session session);

 private:
  absl::flat_hash_map<NodeIndex, protocol::Contact> contacts_;
  absl::btree_set<std::pair<NodeIndex, Session>> told_;
  absl::flat_hash_map<Session, std::vector<NodeIndex>> told_by_session_;
};

}  // namespace hollowmere::feed
