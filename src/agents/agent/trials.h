#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <optional>
#include <span>
#include <utility>

#include "agent/grant_table.h"
#include "carrier/orders.h"

namespace hollowmere::agent {

// Judges, at its sink, a new spec that is on trial and has given no good result yet. Its source probes only once it has
// switched, so the time runs while probes keep coming. While its programs skip periods, only failed frames end it.
// A source or a sink that is away from the old spec too is like one that skips, unless this spec may have killed it.
class Trials {
 public:
  void note(std::span<const carrier::Outcome> outcomes, const GrantTable& grants);
  void note(const carrier::TurnEnd& turn, const GrantTable& grants);
  // The trial's time begins anew.
  void note(const carrier::Queued& queued, const GrantTable& grants, Micros now);
  // At the sources of a grant that has yet to start. Each sink lets a camera fail that another can do without, so only
  // a controller that hears from all of them can tell that none works.
  [[nodiscard]] bool has_frame(GrantId grant) const { return with_frames_.contains(grant); }
  // For each probe that finds no result. Once the grant has had its time, it gives the report for the controller.
  std::optional<protocol::NoResult> ask(const GrantTable::Entry& entry, NodeIndex sink, Micros now);
  // Forgets those that are over.
  void sweep(const GrantTable& grants);

 private:
  struct Trial {
    Micros began_us = 0;
    Micros asked_us = -kNever;
    protocol::Fate fate = protocol::Fate::lost;  // of its last frame
    std::optional<std::uint8_t> culprit;
    std::int64_t failures = 0;
    std::int64_t in_vain = 0;  // those of them that leave no hope
    bool has_skipped = false;
    Micros skipped_us = -kNever;  // the last release with nothing to send
  };

  absl::btree_map<std::pair<GrantId, NodeIndex>, Trial> trials_;  // for each sink
  absl::btree_set<GrantId> with_frames_;
};

}  // namespace hollowmere::agent
