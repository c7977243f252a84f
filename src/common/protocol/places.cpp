#include "protocol/places.h"

#include <algorithm>
#include <vector>

namespace hollowmere::protocol {

bool has_places(const Install& install) {
  const Spec& spec = *install.holding.spec;
  const Grant& grant = *install.holding.grant;
  const std::vector<NodeIndex>& path = install.path;
  if (path.size() <= grant.hops.size() || path.size() > kMaxPlaces || !is_wired_for(spec, grant)) return false;
  if (grant.wiring.empty()) return path.size() == grant.hops.size() + 1 && jobs_of(grant).size() == spec.stages.size();
  return std::ranges::all_of(walk(spec, grant), [&](const WalkedHop& hop) {
    const Places before = places_before(path, grant, hop);
    return !before.empty() && std::ranges::all_of(before, [&](PlaceIndex one) { return path[one] == path[before[0]]; });
  });
}

Places source_places(std::span<const NodeIndex> path, const Grant& grant) {
  Places places{0};
  for (auto place = static_cast<PlaceIndex>(grant.hops.size() + 1); place < path.size(); ++place)
    places.push_back(place);
  return places;
}

Places places_before(std::span<const NodeIndex> path, const Grant& grant, const WalkedHop& hop) {
  if (hop.index == 0) return {0};
  Places places;
  for (const HopIndex earlier : hop.after()) places.push_back(earlier + 1);
  if (!places.empty()) return places;
  for (const PlaceIndex source : source_places(path, grant)) {
    if (path[source] == source_of(hop.message)) return {source};
  }
  return {};
}

std::optional<NodeIndex> node_of(Check check, const Spec& spec, const Grant& grant) {
  const auto among = [&](const auto& ends) {
    return check.index < ends.size() ? std::optional(ends[check.index].node) : std::nullopt;
  };
  if (check.kind == Check::source) return among(sources_of(spec));
  if (check.kind != Check::stage) return among(sinks_of(spec));
  for (const WalkedHop& job : jobs_of(grant)) {
    if (job.stage() == check.index) return index_of_resource(job.resource);
  }
  return std::nullopt;
}

NodeIndex host_of(Check check, NodeIndex node, const Install& install) {
  for (std::size_t place = 0; place < install.hosts.size(); ++place) {
    const bool is_source = place == 0 || place > install.holding.grant->hops.size();
    if (install.path[place] == node && is_source == (check.kind == Check::source)) return install.hosts[place];
  }
  return node;
}

Branches branches_of(const Install& install) {
  enum class End : std::uint8_t { sink, join, none };
  const Grant& grant = *install.holding.grant;
  const Walk hops = walk(*install.holding.spec, grant);
  absl::InlinedVector<End, 16> ends(hops.size(), End::sink);
  for (const WalkedHop& hop : hops) {
    for (const HopIndex earlier : hop.after())
      ends[earlier] = std::max(ends[earlier], earlier == hop.after().front() ? End::none : End::join);
  }
  Branches branches;
  for (const WalkedHop& last : hops) {
    if (ends[last.index] == End::none) continue;
    Path path{last.index};
    while (!hops[path.back()].after().empty()) path.push_back(hops[path.back()].after().front());
    std::ranges::reverse(path);
    const PlaceIndex source = places_before(install.path, grant, hops[path.front()]).front();
    branches.push_back({install.path[source], std::move(path), ends[last.index] == End::sink, install.host_of(source)});
  }
  return branches;
}

absl::InlinedVector<Keeping, 2> keepings_of(std::span<const NodeIndex> path, const Grant& fallback,
                                            std::span<const NodeIndex> twin_path, const Grant& twin) {
  const Walk hops = walk(path.front(), fallback);
  const Walk twins = walk(twin_path.front(), twin);
  const auto is_own = [&](PlaceIndex place) { return place > fallback.kept_at && place <= hops.size(); };
  const auto is_same = [&](PlaceIndex place, PlaceIndex twin_place) {
    const bool is_source = place == 0 || place > hops.size();
    if (twin_place == 0 || twin_place > twins.size()) return is_source && path[place] == twin_path[twin_place];
    // The hops that a line shares have the same indexes in both.
    if (fallback.wiring.empty() && twin.wiring.empty()) return place == twin_place;
    const WalkedHop& other = twins[twin_place - 1];
    return !is_source && hops[place - 1].resource == other.resource && hops[place - 1].message == other.message;
  };
  absl::InlinedVector<Keeping, 2> keepings;
  for (const WalkedHop& hop : std::span(hops).subspan(fallback.kept_at)) {
    const Places before = places_before(path, fallback, hop);
    for (const PlaceIndex place : before) {
      for (PlaceIndex twin_place = 0; !is_own(place) && twin_place < twin_path.size(); ++twin_place) {
        if (is_same(place, twin_place))
          keepings.push_back({twin_place, place, hop.index, std::ranges::none_of(before, is_own)});
      }
    }
  }
  return keepings;
}

}  // namespace hollowmere::protocol
