#include "agent/switching.h"

#include <algorithm>
#include <array>
#include <vector>

#include "model/timers.h"
#include "model/zones.h"

namespace hollowmere::agent {

using protocol::Bypass;
using protocol::PlaceIndex;

namespace {

// What lies between the two ends of that hop.
std::vector<PartIndex> parts_within(const GrantTable::Entry& entry, HopIndex hop) {
  if (!entry.hops()[hop].is_paced()) return {part_of(entry.hops()[hop].resource)};
  return entry.ways[std::ranges::count_if(std::span(entry.hops()).first(hop), &Hop::is_paced)].parts;
}

bool covers_a_zone(const GrantTable::Entry* fallback) { return !zones_among(fallback->holding.grant->covers).empty(); }

}  // namespace

bool Switch::apply(const GrantTable& grants, dataplane::Dataplane& dataplane, protocol::Defect defect,
                   const dataplane::Moment& now) const {
  const GrantTable::Entry* entry = grants.find(fallback);
  if (entry == nullptr || entry->holding.twin != twin) return false;
  defect.from_us = std::max(defect.from_us, entry->at_us);
  dataplane.switch_over(fallback, defect, bypass, now);
  return true;
}

FailedHop::FailedHop(const GrantTable& grants, const GrantTable::Entry& entry, HopIndex failed, bool is_heard)
    : entry_(entry),
      failed_(failed),
      is_heard_(is_heard),
      hops_(walk(*entry.holding.spec, *entry.holding.grant)),
      around_far_node_(ways_around_node_at(grants, failed + 1)),
      around_link_(ways_around(grants, parts_within(entry, failed))) {
  // Full protection has its own way around that link, and this one would only take others' reserve.
  if (entry.holding.spec->protection != Protection::full && !hops_[failed].after().empty() &&
      hops_[near_place() - 1].is_job())
    around_near_node_ = ways_around_node_at(grants, near_place());
}

FailedHop::Ways FailedHop::ways_around_node_at(const GrantTable& grants, PlaceIndex place) const {
  return ways_around(grants, std::array{node_part(entry_.path[place])});
}

FailedHop::Ways FailedHop::ways_around(const GrantTable& grants, std::span<const PartIndex> parts) const {
  Ways ways;
  for (const GrantTable::Entry* fallback : grants.fallbacks_of(entry_.holding.id)) {
    const Grant& grant = *fallback->holding.grant;
    if (std::ranges::find_first_of(grant.covers, parts) != grant.covers.end())
      ways.push_back({fallback, protocol::keepings_of(fallback->path, grant, entry_.path, *entry_.holding.grant)});
  }
  return ways;
}

PlaceIndex FailedHop::near_place() const {
  return protocol::places_before(entry_.path, *entry_.holding.grant, hops_[failed_]).front();
}

// Nobody can tell a dead link from a dead node beyond it. A fallback that avoids that node serves in both cases.
// Returns whether that settles it.
bool FailedHop::add_switches(PlaceIndex place, Switching& out) const {
  const auto switch_to = [&](const Ways& ways, Bypass::Reserve reserve) {
    bool found = false;
    for (const auto& [fallback, keepings] : ways) {
      const auto is_here = [&](const protocol::Keeping& one) { return one.needs_notice && one.twin_place == place; };
      if (std::ranges::none_of(keepings, is_here)) continue;
      // A second reason must not take the place of the better one.
      if (std::ranges::count(out.switches, fallback->holding.id, &Switch::fallback) == 0)
        out.switches.push_back({fallback->holding.id, entry_.holding.id, {reserve, entry_.path[failed_ + 1]}});
      // One that is still loading, or is being replaced, may have a counterpart further upstream.
      // And a graph's may be kept at further places.
      const bool is_replaced = fallback->holding.phase == Phase::draining && entry_.holding.phase != Phase::draining;
      // If the whole zone is lost, only the zone's fallback has reserve.
      const bool is_lesser = !covers_a_zone(fallback) && std::ranges::any_of(ways, covers_a_zone, &Way::fallback);
      found |= fallback->holding.phase != Phase::installing && !is_replaced && !is_lesser && keepings.size() == 1;
    }
    return found;
  };
  const bool avoids_far_node = switch_to(around_far_node_, Bypass::for_node);
  // Any part of a segment may be the one that has failed, and a fallback around one may cross the others.
  if (hops_[failed_].hop->is_paced() && !is_heard_) {
    switch_to(around_link_, Bypass::for_link);
    switch_to(around_near_node_, Bypass::none);
    return false;
  }
  if (avoids_far_node) return true;
  // A way around the link may avoid a failed program too, but the node's failure has no reserve for it.
  const Bypass::Reserve for_link = is_heard_ ? Bypass::none : Bypass::for_link;
  // The way around an edge node also avoids the link out of it. No reserve is kept for that, so it comes last.
  if (!switch_to(around_link_, for_link)) switch_to(around_near_node_, Bypass::none);
  return false;
}

void FailedHop::add_place(PlaceIndex place, Switching& out) const {
  if (add_switches(place, out) || place == 0 || place > hops_.size()) return;
  const WalkedHop& crossed = hops_[place - 1];
  for (const PlaceIndex before : protocol::places_before(entry_.path, *entry_.holding.grant, crossed))
    crossed.is_job() ? add_place(before, out) : out.upstream.push_back({crossed.resource, before});
}

Switching FailedHop::switching_at(PlaceIndex place) const {
  Switching switching;
  add_place(place, switching);
  return switching;
}

std::vector<FailedHop::Detour> FailedHop::detours_beside(const Grant& fallback) const {
  std::vector<Detour> detours;
  if (!hops_[failed_].hop->is_paced()) return detours;
  std::vector<PartIndex> covered = parts_within(entry_, failed_);
  std::erase_if(covered, [&](PartIndex part) { return std::ranges::count(fallback.covers, part) == 0; });
  for (const auto& [other, keepings] : around_far_node_) {
    for (const protocol::Keeping& keeping : keepings) {
      if (keeping.twin_place != near_place() || other->path[keeping.hop + 1] == entry_.path[failed_ + 1]) continue;
      const std::vector<PartIndex> parts = parts_within(*other, keeping.hop);
      if (std::ranges::find_first_of(parts, covered) != parts.end())
        detours.push_back({other->hops()[keeping.hop].resource, other->path[keeping.hop + 1]});
    }
  }
  return detours;
}

dataplane::Clearance FailedHop::clearance(const Grant& fallback) const {
  const auto is_covered = [&](const WalkedHop& hop) {
    std::vector<PartIndex> parts = parts_within(entry_, hop.index);
    parts.push_back(node_part(entry_.path[hop.index + 1]));
    for (const HopIndex before : hop.after()) parts.push_back(node_part(entry_.path[before + 1]));
    return std::ranges::find_first_of(fallback.covers, parts) != fallback.covers.end();
  };
  dataplane::Clearance clearance;
  absl::InlinedVector<Micros, 32> lags;
  for (const WalkedHop& hop : hops_) {
    Micros lag_us = 0;
    bool is_hit = hop.index == failed_;
    for (const HopIndex before : hop.after()) {
      lag_us = std::max(lag_us, lags[before]);
      is_hit |= entry_.path[before + 1] == entry_.path[failed_ + 1];
    }
    if (entry_.holding.grant->tick_us > 0) is_hit = is_covered(hop);
    lags.push_back(lag_us + (hop.is_job() ? 0 : micros(timers::kTick + timers::kTickSlack)));
    if (!is_hit || hop.runs().empty()) continue;
    clearance = {std::max(clearance.slot, std::int64_t{hop.runs().back().first} + hop.runs().back().count),
                 std::max(clearance.lag_us, lags.back())};
  }
  return clearance;
}

}  // namespace hollowmere::agent
