#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <vector>

#include "agent/grant_table.h"

namespace hollowmere::agent {

// How often each link needs a pulse (model/pulses.h): as often as the most demanding grant on it, in either direction.
class PulseNeeds {
 public:
  // `tick_us` is this agent's own, up to which its keep-alives will do.
  PulseNeeds(const GrantTable& grants, Micros tick_us) : grants_(grants), tick_us_(tick_us) {}

  // These grants have come, changed or gone. Returns whether any of them asks for pulses, or did.
  bool on_changes(const std::vector<GrantId>& twins);
  // Zero if it needs none.
  [[nodiscard]] Micros every_us(LinkIndex link) const;
  [[nodiscard]] bool empty() const { return by_link_.empty(); }

 private:
  bool forget(GrantId twin);

  const GrantTable& grants_;
  Micros tick_us_;
  absl::flat_hash_map<GrantId, GrantPtr> counted_;
  absl::flat_hash_map<LinkIndex, absl::btree_multiset<std::int32_t>> by_link_;  // the ticks of the grants on it
};

}  // namespace hollowmere::agent
