#pragma once

// Protected chains on the rig's plant.

#include "rig.h"

namespace hollowmere::agent {

inline Way protected_way(GrantId id, std::string chain, std::int32_t release_us = 0, std::int32_t priority = 5) {
  return {.id = id,
          .generation = id,
          .chain = std::move(chain),
          .release_us = release_us,
          .deadline_us = 10 * kPeriod,
          .priority = priority,
          .protection = Protection::edge};
}

// Over the second edge node, in the slots that a grant with that release would have so many periods later.
inline protocol::Install fallback_for(const Way& way, std::int32_t late, std::int32_t release_us = 0,
                                      PartIndex covers = node_part(kEdge1)) {
  protocol::Install install = Way{.edge = kEdge2, .release_us = release_us, .sink = way.sink}.install(0);
  const protocol::HoldingView twin = way.install(0).holding;
  Grant grant = *twin.grant;
  for (std::size_t hop = 1; hop < grant.hops.size(); ++hop) {
    grant.hops[hop] = install.holding.grant->hops[hop];
    grant.hops[hop].runs.front().first += late * 80;
  }
  grant.hops.back().runs.front().first += 4;  // the twin keeps its own slot there
  grant.covers = {covers};
  grant.kept_at = 1;
  install.holding = {.id = way.id + 100,
                     .generation = way.generation,
                     .spec = twin.spec,
                     .grant = std::make_shared<Grant>(grant),
                     .twin = way.id};
  return install;
}

}  // namespace hollowmere::agent
