#include "agent/fold.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "model/segment.h"
#include "protocol/places.h"

namespace hollowmere::agent {
namespace {

// Drops the entries of the places inside segments from a list by place.
template <class Entry>
void drop_passive_places(std::vector<Entry>& by_place, std::span<const Hop> hops) {
  std::vector<Entry> kept;
  for (std::size_t place = 0; place < by_place.size(); ++place) {
    if (place >= hops.size() || hops[place].pacing != Pacing::onward) kept.push_back(std::move(by_place[place]));
  }
  by_place = std::move(kept);
}

void name_hosts(protocol::Install& install) {
  const Grant& grant = *install.holding.grant;
  install.hosts = install.path;
  auto way = install.ways.begin();
  for (const WalkedHop& hop : walk(*install.holding.spec, grant)) {
    if (!hop.hop->is_paced()) continue;
    for (const protocol::PlaceIndex end : {protocol::places_before(install.path, grant, hop).front(), hop.index + 1}) {
      if (way->device == install.path[end]) install.hosts[end] = way->other_end(*way->device);
    }
    ++way;
  }
}

}  // namespace

void check_segments(const protocol::Install& install) {
  const std::vector<Hop>& hops = install.holding.grant->hops;
  bool good = std::ranges::count(hops, Pacing::first, &Hop::pacing) == std::ssize(install.ways) &&
              install.hosts.empty() && install.queues_us.empty();
  for (std::size_t index = 0; index < hops.size(); ++index) {
    const Hop& hop = hops[index];
    if (hop.is_paced()) good &= hop.runs.size() == 1 && is_link_resource(hop.resource);
    if (hop.pacing > Pacing::first) good &= hop.pacing == Pacing::onward && index > 0 && hops[index - 1].is_paced();
  }
  for (const protocol::WayView& way : install.ways) good &= !way.parts.empty();
  if (!good || (!install.ways.empty() && !protocol::has_places(install)))
    throw DecodeError("a grant is not consistent");
}

void fold_segments(protocol::Install& install, std::span<const LinkIndex> links) {
  const GrantPtr whole = install.holding.grant;
  const std::span<const Hop> hops = whole->hops;
  Grant grant = *whole;
  grant.hops.clear();
  grant.wiring.clear();
  install.queues_us.clear();
  std::size_t segment = 0;
  for (HopIndex index = 0; index < hops.size(); ++index) {
    if (hops[index].pacing == Pacing::onward) {
      install.queues_us.back() += hops[index].queue_us;
      continue;
    }
    Hop& hop = grant.hops.emplace_back(hops[index]);
    install.queues_us.push_back(hop.queue_us);
    if (hop.is_paced()) {
      hop.resource = link_resource(links[segment], hop.resource != install.ways[segment].way.first);
      ++segment;
    }
    if (whole->wiring.empty()) continue;
    for (HopIndex& earlier : grant.wiring.emplace_back(whole->wiring[index]).after)
      earlier = listed_index(hops, earlier);
  }
  for (Seat& seat : grant.seats) seat.hop = listed_index(hops, seat.hop);
  grant.kept_at = listed_index(hops, grant.kept_at);
  drop_passive_places(install.path, hops);
  drop_passive_places(install.ids, hops);
  install.holding.grant = std::make_shared<const Grant>(std::move(grant));
  name_hosts(install);
}

}  // namespace hollowmere::agent
