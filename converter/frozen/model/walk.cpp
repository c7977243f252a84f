#include "converter/frozen/model/walk.h"

#include <algorithm>
#include <ranges>

#include "converter/frozen/model/graph.h"

namespace frozen {
namespace {

template <class Visit>
void for_each_hop(NodeIndex first_source, const Grant& grant, Visit visit) {
  Message message = sent_by(first_source);
  std::size_t jobs = 0;
  for (HopIndex index = 0; index < grant.hops.size(); ++index) {
    const Hop& hop = grant.hops[index];
    const Wire* wire = index < grant.wiring.size() ? &grant.wiring[index] : nullptr;
    if (!is_link_resource(hop.resource)) message = made_by(jobs++);
    visit(hop, index, wire != nullptr ? wire->message : message, wire);
  }
}

}  // namespace

[[gnu::flatten]] Walk walk(NodeIndex first_source, const Grant& grant) {
  Walk hops;
  hops.reserve(grant.hops.size());
  for_each_hop(first_source, grant, [&](const auto&... parts) { hops.emplace_back(parts...); });
  return hops;
}

Walk jobs_of(const Grant& grant) {
  Walk jobs;
  for_each_hop(0, grant, [&](const Hop& hop, const auto&... place) {
    if (!is_link_resource(hop.resource)) jobs.emplace_back(hop, place...);
  });
  return jobs;
}

std::optional<HopIndex> arrival_at(const Plant& plant, const Walk& hops, const Sink& sink) {
  for (const WalkedHop& hop : std::views::reverse(hops)) {
    if (hop.message == sink.from && plant.to(hop.resource) == sink.node) return hop.index;
  }
  return std::nullopt;
}

Paths paths_to(const Walk& hops, HopIndex last) {
  Path tail{last};
  while (hops[tail.back()].after().size() == 1) tail.push_back(hops[tail.back()].after().front());
  Paths paths;
  for (const HopIndex input : hops[tail.back()].after()) {
    for (Path& path : paths_to(hops, input)) paths.push_back(std::move(path));
  }
  if (paths.empty()) paths.emplace_back();
  for (Path& path : paths) path.insert(path.end(), tail.rbegin(), tail.rend());
  return paths;
}

}  // namespace frozen
