#include "planner/standby.h"

#include <algorithm>

namespace hollowmere::planner {
namespace {

using Parts = std::vector<PartIndex>;

constexpr Lens kTopology{.empty = true, .barred = kBanned};
constexpr int kMostPairs = 8;

bool contains(const Parts& parts, PartIndex part) { return std::ranges::find(parts, part) != parts.end(); }

bool is_edge(const Plant& plant, PartIndex part) {
  return !is_link_part(part) && plant.nodes()[index_of_part(part)].kind == NodeKind::edge;
}

// Each link, switch and edge node of a path, once.
template <class Hops>
Parts parts_of(const Plant& plant, const Hops& hops) {
  Parts parts;
  for (const auto& hop : hops) {
    const NodeIndex to = plant.to(hop.resource);
    for (const PartIndex part : {part_of(hop.resource), node_part(to)}) {
      if ((is_link_part(part) || plant.nodes()[to].kind != NodeKind::device) && !contains(parts, part))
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
  for (Stage& stage : spec.stages) stage.out_bytes = stage.wcet_us = 1;
  return spec;
}

// Tells what a standby has to share with a twin.
class Overlap {
 public:
  Overlap(Finder& finder, const Spec& spec) : finder_(finder), plant_(finder.plant()), shape_(shape_of(spec)) {
    for (const NodeIndex device : {spec.source, spec.sink}) {
      if (plant_.ports(device).size() != 1) continue;
      unavoidable_.push_back(link_part(plant_.ports(device).front().link));
      unavoidable_.push_back(node_part(plant_.ports(device).front().to));
    }
  }

  // The fewest links and switches that a route on other edge nodes shares with the twin. None if there is no such
  // route.
  std::optional<Parts> least_with(const Parts& twin) {
    const auto edge = [&](PartIndex part) { return is_edge(plant_, part); };
    std::optional<Parts> shared;
    for (const bool thorough : {false, true}) {
      {
        const Marking banned(finder_.marks(), only(twin, edge), kBanned);
        const Marking shunned(finder_.marks(),
                              only(twin, [&](PartIndex part) { return !contains(unavoidable_, part); }), kShunned);
        const Route* route = finder_.any_route(shape_, kTopology, thorough);
        if (route == nullptr) return std::nullopt;
        shared = only(parts_of(plant_, *route), [&](PartIndex part) { return contains(twin, part); });
      }
      if (needless(*shared).empty()) break;
    }
    return shared;
  }

  // Those of the parts that some route does without.
  Parts needless(const Parts& shared) {
    return only(shared, [&](PartIndex part) {
      if (contains(unavoidable_, part)) return false;
      if (contains(avoidable_, part)) return true;
      const Marking banned(finder_.marks(), {part}, kBanned);
      // In doubt a part counts as avoidable.
      const bool avoidable = finder_.any_route(shape_, kTopology) != nullptr || finder_.effort().spent();
      (avoidable ? avoidable_ : unavoidable_).push_back(part);
      return avoidable;
    });
  }

 private:
  Finder& finder_;
  const Plant& plant_;
  Spec shape_;
  Parts unavoidable_;
  Parts avoidable_;
};

// One grant, and the search for its standby.
struct Pairing {
  GrantPtr first;
  Spec second_spec;
  Parts apart;  // what the standby may not use
  std::size_t needless = 0;
  Finding second;
};

Pairing find_second(Finder& finder, const Spec& spec, const Grant& twin, const Parts& shared, Lens lens) {
  Pairing pairing{.second_spec = spec};
  pairing.second_spec.release_us = twin.release_us;
  pairing.apart = only(parts_of(finder.plant(), twin.hops), [&](PartIndex part) { return !contains(shared, part); });
  const Marking banned(finder.marks(), pairing.apart, kBanned);
  pairing.second = finder.find(pairing.second_spec, lens);
  return pairing;
}

Refusal refuse_second(Finder& finder, const Pairing& pairing, Detail detail) {
  const Marking banned(finder.marks(), pairing.apart, kBanned);
  Refusal refusal = diagnose(finder, pairing.second_spec, pairing.second, detail);
  refusal.message = "no standby can be placed apart from the first grant: " + refusal.message;
  if (refusal.field.empty() || refusal.field == "sink") refusal.field = "standby";
  return refusal;
}

Refusal no_second_node(const Finder& finder) {
  if (finder.effort().spent()) {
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
  ~Reservation() { bookings_.release(grant_); }
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;

 private:
  Bookings& bookings_;
  const Grant& grant_;
};

}  // namespace

Plan plan_standby(Finder& finder, const Spec& spec, const Grant& twin, Lens lens, Detail detail) {
  const std::optional<Parts> shared = Overlap(finder, spec).least_with(parts_of(finder.plant(), twin.hops));
  if (!shared || finder.effort().spent()) return no_second_node(finder);
  const Pairing pairing = find_second(finder, spec, twin, *shared, lens);
  if (pairing.second.grant) return std::vector{pairing.second.grant};
  return refuse_second(finder, pairing, detail);
}

// The cheapest first grant may stand in the way, say by going up through one switch of a pair and down through the
// other. Then the next one shuns what had to be shared, or else the nodes and so the phase for which there was no room.
Plan plan_pair(Finder& finder, const Spec& spec, Lens lens, Detail detail) {
  Overlap overlap(finder, spec);
  std::optional<Pairing> best;
  Parts shunned;
  for (int round = 0; round < kMostPairs && !finder.effort().spent(); ++round) {
    const Finding first = [&] {
      const Marking marking(finder.marks(), shunned, kShunned);
      return finder.find(spec, lens);
    }();
    if (!first.grant && round == 0) return diagnose(finder, spec, first, detail);
    if (!first.grant) break;
    const Parts parts = parts_of(finder.plant(), first.grant->hops);
    Parts in_the_way = only(parts, [&](PartIndex part) { return is_edge(finder.plant(), part); });
    if (const std::optional<Parts> shared = overlap.least_with(parts)) {
      const Parts needless = overlap.needless(*shared);
      if (!best || needless.size() < best->needless || (needless.size() == best->needless && !best->second.grant)) {
        const Reservation reservation(finder.bookings(), first.grant);
        best = find_second(finder, spec, *first.grant, *shared, lens);
        best->first = first.grant;
        best->needless = needless.size();
      }
      if (best->second.grant && best->needless == 0) break;
      if (!needless.empty()) in_the_way = {needless[round % needless.size()]};
    }
    // A part that was shunned and still used is no help, so those before it go.
    if (std::ranges::any_of(in_the_way, [&](PartIndex part) { return contains(shunned, part); })) shunned.clear();
    shunned.insert(shunned.end(), in_the_way.begin(), in_the_way.end());
  }
  if (!best) return no_second_node(finder);
  if (best->second.grant) return std::vector{best->first, best->second.grant};
  const Reservation reservation(finder.bookings(), best->first);
  return refuse_second(finder, *best, detail);
}

}  // namespace hollowmere::planner
