#include "model/protection.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <ranges>
#include <utility>

#include "base/sorted.h"
#include "model/keep_alives.h"
#include "model/passive.h"
#include "model/pulses.h"
#include "model/segment.h"
#include "model/timers.h"
#include "model/walk.h"
#include "model/zones.h"

namespace hollowmere {
namespace {

bool contains(const std::vector<PartIndex>& parts, PartIndex part) { return std::ranges::binary_search(parts, part); }

// The time that a keep-alive or a notice takes back across a hop. A sender hears only that a segment is silent as a
// whole, so its first hop has the time of all its links. The queues on the way there say nothing of those on the way
// back.
Micros delay_back_on(const Plant& plant, const Grant& grant, const WalkedHop& hop) {
  if (hop.is_job() || hop.hop->pacing == Pacing::onward) return 0;
  if (!hop.hop->is_paced()) return plant.links()[index_of_resource(hop.resource)].delay_us;
  Micros us = kKeepAliveQueueing + plant.timing().clock_error_us;
  for (const Hop& link : segment_at(grant.hops, hop.index).hops) us += longest_crossing_us(plant, link.resource);
  return us;
}

// A fallback's segment that takes over its twin's pacer at another time of the period may find that pacer still busy,
// or resting, and lose its first frame.
bool may_find_a_pacer_busy(const Plant& plant, const Grant& twin, const Grant& fallback) {
  const std::int32_t period = twin.period_us / plant.timing().slot_us;
  return plant.has_segments() && std::ranges::any_of(segments_of(fallback.hops), [&](const Segment& own) {
           return std::ranges::any_of(segments_of(twin.hops), [&](const Segment& other) {
             return own.sender(plant) == other.sender(plant) && own.hops.front().pacer == other.hops.front().pacer &&
                    (own.run().first - other.run().first) % period != 0;
           });
         });
}

// The first slot of the hops that a grant does not share, where they begin.
template <class IsShared>
std::int64_t first_own_slot(const Walk& hops, IsShared is_shared) {
  std::int64_t first = INT32_MAX;
  for (const WalkedHop& hop : hops) {
    const auto is_kept = [&](HopIndex before) { return is_shared(hops[before]); };
    if (!is_shared(hop) && std::ranges::all_of(hop.after(), is_kept))
      first = std::min<std::int64_t>(first, hop.runs().front().first);
  }
  return first;
}

bool has_hop_before(const Grant& grant, std::size_t end, const Hop& hop, Message message) {
  for (std::size_t index = 0; index < std::min(end, grant.wiring.size()); ++index) {
    if (grant.wiring[index].message == message && grant.hops[index] == hop) return true;
  }
  return false;
}

// For each hop, whether a notice of the part's failure passes it. Notices go only upstream.
absl::InlinedVector<bool, 32> hops_that_hear(const Plant& plant, const Walk& hops, PartIndex part) {
  absl::InlinedVector<bool, 32> hears(hops.size());
  for (const WalkedHop& hop : std::views::reverse(hops)) {
    hears[hop.index] |= part_of(hop.resource) == part || plant.goes_with(plant.to(hop.resource), part);
    for (const HopIndex before : hop.after()) hears[before] |= hears[hop.index];
  }
  return hears;
}

// A graph's fallback may leave its twin on several branches, and each starts only where the failure is heard of.
// Every sink that loses anything on the twin must get all of it on the fallback.
bool takes_over(const Plant& plant, const Grant& twin, const Grant& fallback, PartIndex part) {
  if (twin.wiring.empty() || fallback.wiring.empty()) return true;
  const Walk twins = walk(plant, twin);
  const Walk hops = walk(plant, fallback);
  const auto hears = hops_that_hear(plant, twins, part);
  const auto is_kept = [&](HopIndex index) { return index < fallback.kept_at; };
  const auto is_heard_after = [&](HopIndex kept) {
    return std::ranges::any_of(twins, [&](const WalkedHop& next) {
      return hears[next.index] && std::ranges::any_of(next.after(), [&](HopIndex before) {
               return twins[before].resource == hops[kept].resource && twins[before].message == hops[kept].message;
             });
    });
  };
  const auto starts = [&](const WalkedHop& hop) {
    if (!hop.after().empty()) return std::ranges::all_of(hop.after(), is_heard_after);
    return std::ranges::any_of(twins, [&](const WalkedHop& first) {
      return hears[first.index] && first.after().empty() && first.message == hop.message;
    });
  };
  absl::InlinedVector<bool, 32> flows;
  for (const WalkedHop& hop : hops) {
    flows.push_back(is_kept(hop.index) ||
                    (std::ranges::all_of(hop.after(), is_kept)
                         ? starts(hop)
                         : std::ranges::all_of(hop.after(), [&](HopIndex i) { return flows[i]; })));
  }
  absl::InlinedVector<bool, 32> is_hit;
  return std::ranges::all_of(twins, [&](const WalkedHop& hop) {
    is_hit.push_back(is_lost_with(plant, hop.resource, part) ||
                     std::ranges::any_of(hop.after(), [&](HopIndex before) { return is_hit[before]; }));
    const NodeIndex end = plant.to(hop.resource);
    return !is_hit.back() || plant.nodes()[end].kind != NodeKind::device ||
           std::ranges::all_of(hops, [&](const WalkedHop& own) {
             return plant.to(own.resource) != end || own.message != hop.message || flows[own.index];
           });
  });
}

// A change of the plant may have put other nodes into the zone since the fallback was planned.
bool still_covers_zone(const Plant& plant, const Grant& twin, const Grant& fallback, PartIndex zone) {
  return !uses(plant, fallback, zone) && !any_part(plant, twin, [&](PartIndex part) {
    return !is_link_part(part) && plant.goes_with(index_of_part(part), zone) && !contains(fallback.covers, part);
  });
}

bool covers(const Plant& plant, const Grant& twin, const Grant& fallback, PartIndex part) {
  return contains(fallback.covers, part) && common_hops(twin, fallback) >= fallback.kept_at &&
         (!is_zone_part(part) || still_covers_zone(plant, twin, fallback, part)) &&
         takes_over(plant, twin, fallback, part);
}

}  // namespace

std::vector<PartIndex> parts_on(const Plant& plant, const Grant& grant) {
  std::vector<PartIndex> parts;
  parts.reserve(2 * grant.hops.size() + 1);
  any_part(plant, grant, [&](PartIndex part) { return parts.push_back(part), false; });
  sort_and_drop_repeats(parts);
  return parts;
}

std::vector<PartIndex> parts_and_zones_on(const Plant& plant, const Grant& grant) {
  std::vector<PartIndex> parts = parts_on(plant, grant);
  std::ranges::copy(zones_on(plant, grant), std::back_inserter(parts));
  return parts;
}

bool is_named_by(Protection protection, const Plant& plant, PartIndex part) {
  if (is_zone_part(part)) return protection == Protection::zone;
  if (protection == Protection::none || protection == Protection::full) return protection == Protection::full;
  return !is_link_part(part) && plant.nodes()[index_of_part(part)].kind == NodeKind::edge;
}

bool has_hop(const Grant& twin, const Hop& hop, Message message) {
  return has_hop_before(twin, twin.hops.size(), hop, message);
}

std::optional<HopIndex> other_input_of(const Grant& twin, const Grant& way, HopIndex hop) {
  const auto is_same = [&](HopIndex own, std::size_t other) {
    return twin.wiring[other].message == way.wiring[own].message && twin.hops[other] == way.hops[own];
  };
  for (std::size_t other = 0; other < twin.wiring.size(); ++other) {
    if (!is_same(hop, other)) continue;
    for (const HopIndex before : way.wiring[hop].after) {
      if (std::ranges::none_of(twin.wiring[other].after, [&](HopIndex one) { return is_same(before, one); }))
        return before;
    }
  }
  return std::nullopt;
}

std::uint32_t common_hops(const Grant& twin, const Grant& fallback) {
  if (twin.release_us != fallback.release_us) return 0;
  std::uint32_t count = 0;
  if (twin.wiring.empty() || fallback.wiring.empty()) {
    count = std::ranges::mismatch(twin.hops, fallback.hops).in1 - twin.hops.begin();
  } else {
    while (count < fallback.wiring.size() && has_hop(twin, fallback.hops[count], fallback.wiring[count].message) &&
           !other_input_of(twin, fallback, count))
      ++count;
  }
  // A passive switch keeps no frame, so the two part only where a segment begins.
  return count < fallback.hops.size() ? segment_at(fallback.hops, count).first : count;
}

// An instance is lost if it has yet to clear the part when that fails, and its turn on the fallback comes before the
// keeping node has heard of the failure. In a graph, each of the three times is that of the worst branch.
SwitchOver switch_over(const Plant& plant, const Grant& twin, const Grant& fallback, PartIndex part) {
  const Micros slot_us = plant.timing().slot_us;
  // A real frame leaves each agent in its slots, and a simulated one at the first tick after them. If its grant has a
  // tick of its own, the keeping node makes up for what that wait has cost, up to the last part that the fallback
  // covers.
  const bool is_made_up_for = !twin.attached && twin.tick_us > 0;
  const Micros tick_us = twin.attached || is_made_up_for ? 0 : micros(timers::kTick + timers::kTickSlack);
  // A link may fail one way, which its far end must notice and tell. Only a simulated frame can be switched after the
  // event, as if that had taken no time.
  const Micros tellings = twin.attached ? 2 : 1;
  const auto is_shared = [&](const WalkedHop& hop) {
    return fallback.wiring.empty() ? hop.index < fallback.kept_at
                                   : has_hop_before(fallback, fallback.kept_at, *hop.hop, hop.message);
  };
  const bool has_agent = !is_link_part(part) && !is_zone_part(part) && !plant.is_passive(index_of_part(part));
  struct Passing {
    Micros left_us = 0;    // when a frame has left the hop's agent
    Micros notice_us = 0;  // that a notice takes from the hop's end back to the keeping node
    bool is_hit = false;   // it, or one before it
  };
  const Walk hops = walk(plant, twin);
  absl::InlinedVector<Passing, 16> passings;
  std::optional<Micros> cleared;
  Micros notice_us = 0;
  for (const WalkedHop& hop : hops) {
    Passing here{.left_us = (hop.runs().back().first + hop.runs().back().count) * slot_us};
    for (const HopIndex before : hop.after()) {
      const Passing& earlier = passings[before];
      here = {std::max(here.left_us, earlier.left_us), std::max(here.notice_us, earlier.notice_us),
              here.is_hit || earlier.is_hit};
    }
    const Micros delay_us = delay_back_on(plant, twin, hop);
    if (hop.hop->is_paced()) here.left_us += travel_us(plant, *hop.hop);
    const auto is_lost = [&](PartIndex lost) { return is_lost_with(plant, hop.resource, lost); };
    // A node's last tick is also its last keep-alive, from which the time to notice is counted. In a zone, those two
    // may be different nodes'.
    if (is_lost(part) || (is_made_up_for && std::ranges::any_of(fallback.covers, is_lost)))
      cleared = std::max(cleared.value_or(0), here.left_us + (has_agent ? 0 : tick_us));
    if (is_lost(part) && !std::exchange(here.is_hit, true))
      notice_us = std::max(notice_us, here.notice_us + tellings * delay_us);
    const NodeIndex to = plant.to(hop.resource);
    if (!plant.is_passive(to) && plant.home(plant.from(hop.resource)) != plant.home(to)) here.left_us += tick_us;
    if (!hop.is_job() && !is_shared(hop))
      here.notice_us += delay_us + (plant.is_passive(to) ? 0 : micros(timers::kNoticePerHop));
    passings.push_back(here);
  }
  if (!cleared) return {};
  const Micros cleared_us = *cleared + (twin.attached ? micros(timers::kTickSlack) : 0);
  const Micros known_us = tellings * keep_alive_every_us(twin) + micros(timers::kSwitchMargin) + notice_us;
  const Micros twin_turn_us = first_own_slot(hops, is_shared) * slot_us;
  const Micros turn_us =
      first_own_slot(walk(plant, fallback), [&](const WalkedHop& hop) { return hop.index < fallback.kept_at; }) *
      slot_us;
  const Micros late_us = cleared_us + known_us - turn_us;
  // A frame whose instance is lost may have waited for it.
  const Cycles cycles(twin);
  const std::int64_t lost = late_us <= 0 ? 0 : cycles.containing(late_us + twin.rate.wait_us(late_us) - 1) + 1;
  return {.on_the_way_us = cleared_us - twin_turn_us,
          .detection_us = known_us,
          .kept_us = turn_us - twin_turn_us,
          .gap_us = cycles.start_of(lost + (may_find_a_pacer_busy(plant, twin, fallback) ? 1 : 0))};
}

Micros gap_us(const Plant& plant, const Grant& twin, const Grant& fallback, PartIndex part) {
  return switch_over(plant, twin, fallback, part).gap_us;
}

bool stands_in(const Plant& plant, const Grant& twin, const Grant& fallback, PartIndex part) {
  return (fallback.wiring.empty() && !is_zone_part(part)) || !uses(plant, twin, part) ||
         covers(plant, twin, fallback, part);
}

Exposure exposure_of(const Plant& plant, const Spec& spec, std::span<const Grant* const> grants) {
  Exposure exposure;
  const auto first = std::ranges::find_if_not(grants, &Grant::is_fallback);
  if (first == grants.end()) return exposure;
  const auto least_gap = [&](PartIndex part) {
    std::optional<Micros> least;
    for (const Grant* twin : grants) {
      // A graph's twin is no help if it lacks an end that the first grant serves.
      if (twin->is_fallback() || !std::ranges::includes((*first)->without, twin->without)) continue;
      if (twin != *first && !uses(plant, *twin, part)) return std::optional<Micros>(0);
      for (const Grant* fallback : grants) {
        if (covers(plant, *twin, *fallback, part))
          least = std::min(least.value_or(kNever), gap_us(plant, *twin, *fallback, part));
      }
    }
    return least;
  };
  const auto is_unavoidable = [&](PartIndex part) {
    return contains((*first)->unavoidable, part) || (is_zone_part(part) && holds_an_end(plant, spec, part));
  };
  for (const PartIndex part : parts_and_zones_on(plant, **first)) {
    const std::optional<Micros> gap = least_gap(part);
    if (gap) {
      exposure.gap_us = std::max(exposure.gap_us, *gap);
    } else {
      exposure.exposed.push_back(part);
    }
    const bool survives = gap && *gap <= spec.survival_us.value_or(INT32_MAX);
    // The link to an edge node starts that node's fallback, a little later. The survival time bounds that gap too.
    if (!survives && (gap || is_named_by(spec.protection, plant, part)) && !is_unavoidable(part))
      exposure.missing.push_back(part);
  }
  return exposure;
}

}  // namespace hollowmere
