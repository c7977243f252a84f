#include "planner/camera_paces.h"

#include <algorithm>

#include "model/graph.h"
#include "model/segment.h"
#include "model/walk.h"

namespace hollowmere::planner {

std::vector<CameraPace> paces_to_keep(const Plant& plant, const Spec& spec, std::span<const GrantPtr> earlier) {
  std::vector<CameraPace> paces;
  if (!spec.attached) return paces;
  for (const Source& source : sources_of(spec)) {
    if (!plant.is_hosted(source.node)) continue;
    CameraPace pace{source.node};
    for (const GrantPtr& grant : earlier) {
      if (!grant || grant->period_us != spec.period_us || grant->rate != spec.rate) continue;
      const Walk hops = walk(plant, *grant);
      for (const Segment& segment : segments_of(grant->hops)) {
        const Payload same{hops[segment.first].message, source.bytes};
        if (segment.sender(plant) == source.node && std::ranges::count(grant->payloads, same) > 0 &&
            segment.run().amount > pace.rate)
          std::tie(pace.rate, pace.slots) = std::tie(segment.run().amount, segment.run().count);
      }
    }
    if (pace.rate > 0) paces.push_back(pace);
  }
  return paces;
}

}  // namespace hollowmere::planner
