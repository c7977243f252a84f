#include "agent/pulse_needs.h"

#include "model/pulses.h"

namespace hollowmere::agent {

bool PulseNeeds::on_changes(const std::vector<GrantId>& twins) {
  bool has_changed = false;
  for (const GrantId twin : twins) {
    has_changed |= forget(twin);
    const GrantTable::Entry* entry = grants_.find(twin);
    if (entry == nullptr) continue;
    const GrantPtr& grant = entry->holding.grant;
    if (grant->tick_us < kGrantTicks.front() || grant->tick_us >= tick_us_) continue;
    counted_.emplace(twin, grant);
    for (const Hop& hop : grant->hops) {
      if (is_link_resource(hop.resource)) by_link_[index_of_resource(hop.resource)].insert(grant->tick_us);
    }
    has_changed = true;
  }
  return has_changed;
}

bool PulseNeeds::forget(GrantId twin) {
  const auto counted = counted_.extract(twin);
  if (!counted) return false;
  for (const Hop& hop : counted.mapped()->hops) {
    if (!is_link_resource(hop.resource)) continue;
    const auto link = by_link_.find(index_of_resource(hop.resource));
    link->second.erase(link->second.find(counted.mapped()->tick_us));
    if (link->second.empty()) by_link_.erase(link);
  }
  return true;
}

Micros PulseNeeds::every_us(LinkIndex link) const {
  const auto found = by_link_.find(link);
  return found == by_link_.end() ? 0 : *found->second.begin();
}

}  // namespace hollowmere::agent
