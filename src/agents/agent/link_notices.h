#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <map>
#include <vector>

#include "agent/switching.h"

namespace hollowmere::agent {

// Takes the news of a silent link upstream, in one notice for all the protected grants that cross it.
//
// At the first news of a link, it works out what each node here must do about it. That takes a look at each of those
// grants, so it looks at only so many in a tick. Afterwards a notice costs only the switches that it causes.
class LinkNotices {
 public:
  LinkNotices(const GrantTable& grants, dataplane::Dataplane& dataplane) : grants_(grants), dataplane_(dataplane) {}

  // `link` is the direction that leaves the node which has missed it.
  void on_defect(ResourceIndex link, const protocol::Defect& defect, const dataplane::Moment& now);
  void receive(const protocol::LinkNotice& notice, const dataplane::Moment& now);
  // These grants, or their fallbacks, have changed.
  void on_changes(const std::vector<GrantId>& twins);
  void tick(const dataplane::Moment& now);

 private:
  // Of one node, to a notice that comes over one of its links.
  struct Response {
    absl::btree_map<GrantId, Switch> switches;  // by fallback
    absl::btree_set<ResourceIndex> upstream;
    protocol::Defect last{.until_us = -kNever};
  };
  struct Failure {
    std::map<ResourceIndex, Response> responses;  // by the direction that leaves the node, towards the failure
    std::vector<GrantId> unseen;                  // the most urgent last
    Micros told_local = 0;
  };

  Failure& failure_of(ResourceIndex link);
  void learn(Failure& failure, const GrantTable::Entry& entry, HopIndex failed, Switching::Upstream at);

  const GrantTable& grants_;
  dataplane::Dataplane& dataplane_;
  std::map<ResourceIndex, Failure> failures_;
  std::size_t looks_ = 0;  // in this tick
};

}  // namespace hollowmere::agent
