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
// grants, so it looks at only so many between two polls. Afterwards a notice costs only the switches that it causes.
class LinkNotices {
 public:
  LinkNotices(const GrantTable& grants, dataplane::Dataplane& dataplane) : grants_(grants), dataplane_(dataplane) {}

  // From a neighbour, or from the node here that has missed the link.
  void receive(const protocol::LinkNotice& notice, const dataplane::Moment& now);
  // These grants, or their fallbacks, have changed.
  void on_changes(const std::vector<GrantId>& twins);
  void poll(const dataplane::Moment& now);
  // It should be polled again at once.
  [[nodiscard]] bool is_learning() const;

 private:
  struct Takeover {
    Switch turn;
    dataplane::Clearance clearance;
    bool is_counted_on = false;  // the chain's gap leaves out the frames that are made up for
    std::vector<FailedHop::Detour> detours;
    Micros made_up_for_us = -kNever;  // the notice's `heard_us`
  };
  // Of one node, to a notice that comes over one of its links.
  struct Response {
    absl::btree_map<GrantId, Takeover> switches;  // by fallback
    absl::btree_set<ResourceIndex> upstream;
    protocol::Defect last{.until_us = -kNever};
  };
  struct Failure {
    std::map<ResourceIndex, Response> responses;  // by the direction that leaves the node, towards the failure
    std::vector<GrantId> unseen;                  // the most urgent last
    Micros told_local = 0;
  };

  [[nodiscard]] Switch with_best_reason(const Takeover& takeover) const;
  Failure& failure_of(ResourceIndex link);
  void learn(ResourceIndex link, Failure& failure);
  void follow(Failure& failure, const GrantTable::Entry& entry, const FailedHop& failed, Switching::Upstream at);

  const GrantTable& grants_;
  dataplane::Dataplane& dataplane_;
  std::map<ResourceIndex, Failure> failures_;
  absl::btree_map<ResourceIndex, Micros> silences_;  // the local time of the last notice of each that has not ended
  std::size_t hops_seen_ = 0;                        // since the last poll
};

}  // namespace hollowmere::agent
