#include "model/protection.h"

#include <algorithm>
#include <optional>

#include "model/timers.h"

namespace hollowmere {
namespace {

bool contains(const std::vector<PartIndex>& parts, PartIndex part) { return std::ranges::binary_search(parts, part); }

bool touches(const Plant& plant, const Hop& hop, PartIndex part) {
  return part_of(hop.resource) == part || node_part(plant.from(hop.resource)) == part ||
         node_part(plant.to(hop.resource)) == part;
}

}  // namespace

std::vector<PartIndex> parts_on(const Plant& plant, const Grant& grant) {
  std::vector<PartIndex> parts;
  parts.reserve(2 * grant.hops.size() + 1);
  any_part(plant, grant, [&](PartIndex part) { return parts.push_back(part), false; });
  std::ranges::sort(parts);
  parts.erase(std::unique(parts.begin(), parts.end()), parts.end());
  return parts;
}

bool is_named_by(Protection protection, const Plant& plant, PartIndex part) {
  if (protection != Protection::edge) return protection == Protection::full;
  return !is_link_part(part) && plant.nodes()[index_of_part(part)].kind == NodeKind::edge;
}

std::uint32_t common_hops(const Grant& a, const Grant& b) {
  return a.release_us == b.release_us ? std::ranges::mismatch(a.hops, b.hops).in1 - a.hops.begin() : 0;
}

// An instance is lost if it has yet to clear the part when that fails, and its turn on the fallback comes before the
// keeping node has heard of the failure.
SwitchOver switch_over(const Plant& plant, const Grant& twin, const Grant& fallback, PartIndex part) {
  const auto is_hit = [&](const Hop& hop) { return touches(plant, hop, part); };
  const auto first = std::ranges::find_if(twin.hops, is_hit);
  if (first == twin.hops.end()) return {};
  const auto last = std::find_if(twin.hops.rbegin(), twin.hops.rend(), is_hit).base() - 1;
  const Micros slot_us = plant.timing().slot_us;
  const Micros tick_us = micros(timers::kTick + timers::kTickSlack);

  // A frame leaves each agent at the first tick after its slots. A node's last tick is also its last keep-alive, from
  // which the time to notice is counted.
  Micros cleared_us = 0;
  for (auto hop = twin.hops.begin(); hop <= last; ++hop) {
    cleared_us = std::max(cleared_us, (hop->runs.back().first + hop->runs.back().count) * slot_us);
    const bool leaves_agent = plant.home(plant.from(hop->resource)) != plant.home(plant.to(hop->resource));
    if (hop == last ? is_link_part(part) : leaves_agent) cleared_us += tick_us;
  }

  Micros known_us = micros(timers::kTick + timers::kSwitchMargin);
  for (auto hop = twin.hops.begin() + std::min<std::ptrdiff_t>(fallback.kept_at, first - twin.hops.begin());
       hop <= first; ++hop) {
    if (!is_link_resource(hop->resource)) continue;
    known_us +=
        plant.links()[index_of_resource(hop->resource)].delay_us + (hop < first ? micros(timers::kNoticePerHop) : 0);
  }
  const auto turn_us = [&](const Grant& grant) { return grant.hops.at(fallback.kept_at).runs.front().first * slot_us; };
  const Micros late_us = cleared_us + known_us - turn_us(fallback);
  // A frame whose instance is lost may have waited for it.
  const Cycles cycles(twin);
  const std::int64_t lost = late_us <= 0 ? 0 : cycles.containing(late_us + twin.rate.wait_us(late_us) - 1) + 1;
  return {.on_the_way_us = cleared_us - turn_us(twin),
          .detection_us = known_us,
          .kept_us = turn_us(fallback) - turn_us(twin),
          .gap_us = cycles.start_of(lost)};
}

Micros gap_us(const Plant& plant, const Grant& twin, const Grant& fallback, PartIndex part) {
  return switch_over(plant, twin, fallback, part).gap_us;
}

Exposure exposure_of(const Plant& plant, const Spec& spec, std::span<const Grant* const> grants) {
  Exposure exposure;
  const auto first = std::ranges::find_if_not(grants, &Grant::is_fallback);
  if (first == grants.end()) return exposure;
  const auto least_gap = [&](PartIndex part) {
    std::optional<Micros> least;
    for (const Grant* twin : grants) {
      if (twin->is_fallback()) continue;
      if (twin != *first && !uses(plant, *twin, part)) return std::optional<Micros>(0);
      for (const Grant* fallback : grants) {
        if (contains(fallback->covers, part) && common_hops(*twin, *fallback) >= fallback->kept_at)
          least = std::min(least.value_or(kNever), gap_us(plant, *twin, *fallback, part));
      }
    }
    return least;
  };
  for (const PartIndex part : parts_on(plant, **first)) {
    const std::optional<Micros> gap = least_gap(part);
    if (gap) {
      exposure.gap_us = std::max(exposure.gap_us, *gap);
    } else {
      exposure.exposed.push_back(part);
    }
    const bool survives = gap && *gap <= spec.survival_us.value_or(INT32_MAX);
    if (!survives && is_named_by(spec.protection, plant, part) && !contains((*first)->unavoidable, part))
      exposure.missing.push_back(part);
  }
  return exposure;
}

}  // namespace hollowmere
