#pragma once

// A restore can make this agent a device's host again, in place of one that the restored ledger does not know. If that
// one has no controller, it would go on for ever. So for a while this agent tells all its neighbours of such a device's
// stints, in words that need no answer. A host that reads one falls silent (carrier/host_pact.h).

#include <set>
#include <vector>

#include "agent/ways.h"
#include "dataplane/dataplane.h"
#include "protocol/management.h"

namespace hollowmere::agent {

class RestoreNotices {
 public:
  explicit RestoreNotices(const Ways& ways) : ways_(ways) {}

  // Call it with each table, before anything is taken out of that.
  void follow(const protocol::Table& table, Micros now_local);
  void send(Micros now_local, std::uint8_t keep_alive_dscp, std::vector<dataplane::Datagram>& out);

 private:
  struct Notice {
    protocol::HostRoute route;
    protocol::EndNews news;
  };

  const Ways& ways_;
  std::uint64_t epoch_ = 0;      // these two are of the last table
  std::set<NodeIndex> devices_;  // that this agent hosts
  std::vector<Notice> notices_;
  Micros next_local_ = kNever;
  Micros until_local_ = -kNever;
};

}  // namespace hollowmere::agent
