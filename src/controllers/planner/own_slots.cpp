#include "planner/own_slots.h"

#include <algorithm>
#include <utility>

#include "base/containment.h"
#include "planner/graph_search.h"
#include "planner/lane_count.h"

namespace hollowmere::planner {
namespace {

constexpr int kMostClashes = 3;

std::vector<GrantPtr> own_grants(const Bookings& bookings, const Spec& spec, std::optional<std::int32_t> release_us) {
  std::vector<GrantPtr> grants;
  for (const GrantPtr& grant : bookings.booked_for(chain_key(spec.id))) {
    if (grant->period_us == spec.period_us && grant->rate == spec.rate &&
        release_us.value_or(grant->release_us) == grant->release_us)
      grants.push_back(grant);
  }
  return grants;
}

// The first part that the grant would overbook. If there is none, it lacks a process, or an agent's time.
std::optional<PartIndex> clash_of(Bookings& bookings, const GrantPtr& grant) {
  std::optional<PartIndex> clash;
  if (!bookings.book(grant)) {
    auto hop = std::ranges::find_if(grant->hops, [&](const Hop& one) { return bookings.is_overbooked(one.resource); });
    if (hop == grant->hops.end()) hop = std::ranges::find_if_not(grant->hops, is_link_resource, &Hop::resource);
    clash = part_of((hop != grant->hops.end() ? *hop : grant->hops.front()).resource);
  }
  bookings.release(*grant);
  return clash;
}

// The search sees one period, so it can take a slot for its own that the chain holds for the instance before or after.
// That shows when the grant is booked, and the next try waits as the earlier grant does. Those after it keep off
// that part.
SearchResult find_in_own_phase(GrantSearch& search, const Spec& spec, SearchFilter filter) {
  std::vector<PartIndex> clashes;
  const std::vector<GrantPtr> own = own_grants(search.bookings(), spec, spec.release_us);
  for (int round = 0; round <= kMostClashes; ++round) {
    SearchResult result = [&] {
      const OwnSlotsFreed freed(search.bookings(), spec, spec.release_us);
      const Marking marking(search.marks(), clashes, kClashing);
      return search.find(spec, filter);
    }();
    if (!result.grant && round == 0) return result;
    if (!result.grant) break;
    const std::optional<PartIndex> clash = clash_of(search.bookings(), result.grant);
    if (!clash) return result;
    if (std::exchange(filter.waits_like, own.front().get()) == nullptr) continue;
    if (std::ranges::count(clashes, *clash) > 0) break;
    clashes.push_back(*clash);
  }
  return search.find(spec, filter);
}

}  // namespace

OwnSlotsFreed::OwnSlotsFreed(Bookings& bookings, const Spec& spec, std::optional<std::int32_t> release_us)
    : bookings_(bookings), freed_(own_grants(bookings, spec, release_us)) {
  for (const GrantPtr& grant : freed_) bookings_.release(*grant);
}

OwnSlotsFreed::~OwnSlotsFreed() {
  clean_up([this] {
    for (const GrantPtr& grant : freed_) bookings_.book(grant);
  });
}

bool lacks_lanes_beside_others(GrantSearch& search, const Spec& spec, int copies) {
  if (!has_too_few_lanes(search.topology(), search.bookings(), search.marks(), spec, copies)) return false;
  const OwnSlotsFreed freed(search.bookings(), spec, std::nullopt);
  return has_too_few_lanes(search.topology(), search.bookings(), search.marks(), spec, copies);
}

SearchResult find_beside_own(GrantSearch& search, const Spec& spec, SearchFilter filter) {
  if (!is_line(spec)) return find_graph(search, spec, filter);
  const std::vector<GrantPtr> own = own_grants(search.bookings(), spec, spec.release_us);
  if (own.empty()) return search.find(spec, filter);
  if (spec.release_us) return find_in_own_phase(search, spec, filter);
  // A free choice of phase packs better, and the old grant is soon gone.
  SearchResult result = search.find(spec, filter);
  Spec in_phase = spec;
  for (const GrantPtr& grant : own) {
    if (result.grant) break;
    if (std::exchange(in_phase.release_us, grant->release_us) == grant->release_us) continue;
    search.allow_effort(spec);
    result.grant = find_in_own_phase(search, in_phase, filter).grant;
  }
  return result;
}

}  // namespace hollowmere::planner
