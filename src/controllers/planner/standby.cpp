#include "planner/standby.h"

#include <algorithm>
#include <functional>

#include "analysis/survival.h"
#include "base/containment.h"
#include "base/sorted.h"
#include "model/protection.h"
#include "model/zones.h"
#include "planner/graph_search.h"
#include "planner/own_slots.h"

namespace hollowmere::planner {
namespace {

using Parts = std::vector<PartIndex>;

constexpr SearchFilter kTopology{.empty = true, .barred = kBanned};
constexpr int kMostPairs = 8;
// A new chain of a large plant has other sets of hosts to try, and those differ more than its first grants do.
constexpr int kMostPairsOnHosts = 3;

bool contains(const Parts& parts, PartIndex part) { return std::ranges::find(parts, part) != parts.end(); }

bool is_edge(const Plant& plant, PartIndex part) {
  return !is_link_part(part) && plant.nodes()[index_of_part(part)].kind == NodeKind::edge;
}

// Each link, switch and edge node of a path, once. A device's host that only passes a message on is left out.
template <class Hops>
Parts parts_of(const Plant& plant, const Hops& hops) {
  Parts parts;
  for (const auto& hop : hops) {
    const NodeIndex to = plant.to(hop.resource);
    for (const PartIndex part : {part_of(hop.resource), node_part(to)}) {
      if ((part == part_of(hop.resource) || plant.nodes()[to].kind == NodeKind::network_switch) &&
          !contains(parts, part))
        parts.push_back(part);
    }
  }
  return parts;
}

template <class Test>
Parts only(Parts parts, Test test) {
  std::erase_if(parts, [&](PartIndex part) { return !test(part); });
  return parts;
}

// The same chain with no demand on capacity or time, to ask what the topology allows.
Spec shape_of(Spec spec) {
  spec.bytes = 1;
  spec.max_miss = 1;
  for (Stage& stage : spec.stages) stage = {.wcet_us = 1, .out_bytes = 1, .needs = stage.needs, .on = stage.on};
  return spec;
}

// Tells what a standby has to share with a twin.
class Overlap {
 public:
  Overlap(GrantSearch& search, const Spec& spec) : search_(search), plant_(search.plant()), spec_(spec) {
    for (Line& line : lines_of(spec)) shapes_.push_back(shape_of(std::move(line.spec)));
    // A search that looks for a way around one of these goes through the whole plant.
    for (const Spec& shape : shapes_) {
      if (shape.stages.empty()) continue;
      for (const NodeIndex device : {shape.source, shape.sink})
        std::ranges::copy(search.topology().gates_of(device), std::back_inserter(unavoidable_));
    }
    for (const NodeIndex device : ends_of(spec)) {
      if (plant_.ports(device).size() != 1) continue;
      unavoidable_.push_back(link_part(plant_.ports(device).front().link));
      unavoidable_.push_back(node_part(plant_.ports(device).front().to));
    }
  }

  // The fewest links and switches that a route on other edge nodes shares with the twin. None if there is no such
  // route.
  std::optional<Parts> least_with(const Parts& twin) {
    Parts all;
    for (const Spec& shape : shapes_) {
      const std::optional<Parts> shared = least_with(twin, shape);
      if (!shared) return std::nullopt;
      std::ranges::copy(only(*shared, [&](PartIndex part) { return !contains(all, part); }), std::back_inserter(all));
    }
    return all;
  }

  std::optional<Parts> least_with(const Parts& twin, const Spec& shape) {
    const auto edge = [&](PartIndex part) { return is_edge(plant_, part); };
    std::optional<Parts> shared;
    for (const bool thorough : {false, true}) {
      {
        const Marking banned(search_.marks(), only(twin, edge), kBanned);
        const Marking penalized(search_.marks(),
                                only(twin, [&](PartIndex part) { return !contains(unavoidable_, part); }), kPenalized);
        const Route* route = search_.any_route(shape, kTopology, thorough);
        if (route == nullptr) return std::nullopt;
        shared = only(parts_of(plant_, *route), [&](PartIndex part) { return contains(twin, part); });
      }
      if (needless(*shared).empty()) break;
    }
    return shared;
  }

  // Those of the parts that the topology has a way around, however small or slow that is.
  Parts needless(const Parts& shared) {
    return only(shared, [&](PartIndex part) {
      if (contains(unavoidable_, part)) return false;
      if (contains(avoidable_, part)) return true;
      const bool avoidable = analysis::has_way_around(plant_, spec_, part, search_.stretches());
      (avoidable ? avoidable_ : unavoidable_).push_back(part);
      return avoidable;
    });
  }

 private:
  GrantSearch& search_;
  const Plant& plant_;
  const Spec& spec_;
  std::vector<Spec> shapes_;  // of its paths
  Parts unavoidable_;
  Parts avoidable_;
};

// One grant, and the search for its standby.
struct Pairing {
  GrantPtr first;
  Spec second_spec;
  Parts apart;  // what the standby may not use
  std::size_t needless = 0;
  SearchResult second;
};

bool holds_a_host(const Plant& plant, const Grant& grant, PartIndex zone) {
  return std::ranges::any_of(stretches_of(plant, grant),
                             [&](const Stretch& one) { return plant.goes_with(one.host, zone); });
}

// What a standby keeps off if it can, the most first: the twin's zones as a whole, or else only the edge nodes of those
// in which the twin computes. A zone that holds an end or a shared part cannot be avoided as a whole.
// Nothing is gained by leaving one that holds a device's host, since both grants fail with that.
std::vector<Parts> zones_to_leave(const Plant& plant, const Spec& spec, const Grant& twin, const Parts& shared) {
  Parts computing;
  for (const WalkedHop& job : jobs_of(twin)) computing.push_back(plant.zone_part_of(index_of_resource(job.resource)));
  std::erase_if(computing, [&](PartIndex zone) { return holds_a_host(plant, twin, zone); });
  sort_and_drop_repeats(computing);
  const Parts edges = only(with_zones_as_nodes(plant, computing), std::bind_front(is_edge, std::cref(plant)));
  Parts whole = only(zones_on(plant, twin), [&](PartIndex zone) {
    const auto lies_there = [&](PartIndex part) {
      return !is_link_part(part) && plant.goes_with(index_of_part(part), zone);
    };
    return !holds_an_end(plant, spec, zone) && !holds_a_host(plant, twin, zone) &&
           std::ranges::none_of(shared, lies_there);
  });
  std::vector<Parts> choices;
  if (!whole.empty()) {
    whole.insert(whole.end(), edges.begin(), edges.end());
    choices.push_back(with_zones_as_nodes(plant, whole));
  }
  if (!edges.empty()) choices.push_back(edges);
  return choices;
}

Pairing find_second(GrantSearch& search, const Spec& spec, const Grant& twin, const Parts& shared,
                    SearchFilter filter) {
  Pairing pairing{.second_spec = spec};
  pairing.second_spec.release_us = twin.release_us;
  pairing.apart = only(parts_of(search.plant(), twin.hops), [&](PartIndex part) { return !contains(shared, part); });
  const Marking banned(search.marks(), pairing.apart, kBanned);
  if (const auto edge = std::ranges::find_if(pairing.apart, std::bind_front(is_edge, std::cref(search.plant())));
      edge != pairing.apart.end() &&
      !holds_a_host(search.plant(), twin, search.plant().zone_part_of(index_of_part(*edge))))
    filter.away_from_zone = search.plant().zone_of(index_of_part(*edge));
  const Mending alike{.twin = &twin};
  filter.mending = &alike;
  filter.twin = &twin;
  const std::int64_t effort_left = search.effort().left();
  for (Parts& parts : zones_to_leave(search.plant(), spec, twin, shared)) {
    std::erase_if(parts, [&](PartIndex part) { return (search.marks()[part] & kBanned) != 0; });
    const Marking elsewhere(search.marks(), std::move(parts), kBanned);
    SearchFilter without_offer = filter;
    without_offer.wants_offer = false;
    pairing.second = find_beside_own(search, pairing.second_spec, without_offer);
    if (pairing.second.grant) return pairing;
    search.effort().allow(effort_left);
  }
  pairing.second = find_beside_own(search, pairing.second_spec, filter);
  return pairing;
}

Refusal refuse_second(GrantSearch& search, const Pairing& pairing, Detail detail) {
  const Marking banned(search.marks(), pairing.apart, kBanned);
  Refusal refusal = diagnose(search, pairing.second_spec, pairing.second, detail);
  refusal.message = "no standby can be placed apart from the first grant: " + refusal.message;
  if (refusal.field.empty() || refusal.field == "sink") refusal.field = "standby";
  return refusal;
}

Refusal no_second_node(const GrantSearch& search) {
  if (search.effort().spent()) {
    return {
        .reason = Reason::search_gave_up, .message = "the search for a standby reached its limit", .field = "standby"};
  }
  return {.reason = Reason::impossible,
          .message = "a standby needs edge nodes of its own, and no others that may run its stages can be reached",
          .field = "standby"};
}

// Books a grant for as long as it lives.
class Reservation {
 public:
  Reservation(Bookings& bookings, const GrantPtr& grant) : bookings_(bookings), grant_(*grant) {
    bookings_.book(grant);
  }
  ~Reservation() {
    clean_up([this] { bookings_.release(grant_); });
  }
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;

 private:
  Bookings& bookings_;
  const Grant& grant_;
};

}  // namespace

std::vector<PartIndex> unavoidable_parts(GrantSearch& search, const Spec& spec, const Grant& grant) {
  const Plant& plant = search.plant();
  Parts parts =
      only(parts_of(plant, grant.hops), [&](PartIndex part) { return is_named_by(spec.protection, plant, part); });
  Overlap overlap(search, spec);
  // One route apart settles most of them at once.
  if (const std::optional<Parts> shared = overlap.least_with(parts)) parts = *shared;
  const Parts needless = overlap.needless(parts);
  parts = only(std::move(parts), [&](PartIndex part) { return !contains(needless, part); });
  std::ranges::transform(ends_of(spec), std::back_inserter(parts), node_part);
  for (const Stretch& stretch : search.stretches()) parts.push_back(node_part(stretch.host));
  // The zones of its ends are told from the plant each time, since a change of the plant may rename them.
  for (const PartIndex zone : spec.protection == Protection::zone ? zones_on(plant, grant) : Parts()) {
    if (!holds_an_end(plant, spec, zone) && !analysis::has_way_around(plant, spec, zone, search.stretches()))
      parts.push_back(zone);
  }
  sort_and_drop_repeats(parts);
  return parts;
}

std::optional<PartIndex> shared_needlessly(GrantSearch& search, const Spec& spec, const Grant& standby,
                                           const Grant& twin) {
  const Plant& plant = search.plant();
  const Parts shared = only(parts_of(plant, standby.hops), [&](PartIndex part) { return uses(plant, twin, part); });
  const Parts needless = Overlap(search, spec).needless(shared);
  return needless.empty() ? std::nullopt : std::optional(needless.front());
}

Refusal refuse_to_share(GrantSearch& search, const Spec& spec, PartIndex part, Detail detail) {
  Pairing pairing{.second_spec = spec, .apart = {part}};
  {
    const Marking banned(search.marks(), pairing.apart, kBanned);
    pairing.second = find_beside_own(search, spec, {});
  }
  Refusal refusal = pairing.second.grant ? Refusal{.reason = Reason::search_gave_up,
                                                   .message = "no standby was found apart from the first grant",
                                                   .field = "standby"}
                                         : refuse_second(search, pairing, detail);
  refusal.message += "; both would pass " + search.plant().part_id(part);
  return refusal;
}

Plan plan_standby(GrantSearch& search, const Spec& spec, const Grant& twin, SearchFilter filter, Detail detail) {
  if (detail == Detail::none && is_line(spec)) {
    Spec in_phase = spec;
    in_phase.release_us = twin.release_us;
    const Marking banned(search.marks(),
                         only(parts_of(search.plant(), twin.hops), std::bind_front(is_edge, std::cref(search.plant()))),
                         kBanned);
    if (lacks_lanes_beside_others(search, in_phase, 1)) return diagnose(search, spec, {}, detail);
  }
  const std::optional<Parts> shared = Overlap(search, spec).least_with(parts_of(search.plant(), twin.hops));
  if (!shared || search.effort().spent()) return no_second_node(search);
  const Pairing pairing = find_second(search, spec, twin, *shared, filter);
  if (pairing.second.grant) return std::vector{pairing.second.grant};
  return refuse_second(search, pairing, detail);
}

// The cheapest first grant may stand in the way, say by going up through one switch of a pair and down through the
// other. Then the next one penalizes what had to be shared, or else the nodes and so the phase for which there was no
// room.
Plan plan_pair(GrantSearch& search, const Spec& spec, SearchFilter filter, Detail detail) {
  if (detail == Detail::none && is_line(spec) && lacks_lanes_beside_others(search, spec, 2))
    return diagnose(search, spec, {}, detail);
  Overlap overlap(search, spec);
  std::optional<Pairing> best;
  Parts penalized;
  const int rounds = search.segments().needs_headroom() && !search.stretches().empty() ? kMostPairsOnHosts : kMostPairs;
  for (int round = 0; round < rounds && !search.effort().spent(); ++round) {
    const SearchResult first = [&] {
      const Marking marking(search.marks(), penalized, kPenalized);
      return find_beside_own(search, spec, filter);
    }();
    if (!first.grant && round == 0) return diagnose(search, spec, first, detail);
    if (!first.grant) break;
    const Parts parts = parts_of(search.plant(), first.grant->hops);
    Parts in_the_way = only(parts, [&](PartIndex part) { return is_edge(search.plant(), part); });
    if (const std::optional<Parts> shared = overlap.least_with(parts)) {
      const Parts needless = overlap.needless(*shared);
      if (!best || needless.size() < best->needless || (needless.size() == best->needless && !best->second.grant)) {
        const Reservation reservation(search.bookings(), first.grant);
        best = find_second(search, spec, *first.grant, *shared, filter);
        best->first = first.grant;
        best->needless = needless.size();
      }
      if (best->second.grant && best->needless == 0) break;
      if (!needless.empty()) in_the_way = {needless[round % needless.size()]};
    }
    // A part that was penalized and still used is no help, so those before it go.
    if (std::ranges::any_of(in_the_way, [&](PartIndex part) { return contains(penalized, part); })) penalized.clear();
    penalized.insert(penalized.end(), in_the_way.begin(), in_the_way.end());
  }
  if (!best) return no_second_node(search);
  if (best->second.grant) return std::vector{best->first, best->second.grant};
  const Reservation reservation(search.bookings(), best->first);
  return refuse_second(search, *best, detail);
}

}  // namespace hollowmere::planner
