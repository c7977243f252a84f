#include "planner/detour.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <numeric>
#include <tuple>
#include <utility>

#include "analysis/proof.h"
#include "model/levels.h"
#include "model/pacers.h"
#include "model/protection.h"
#include "model/sharing.h"
#include "model/walk.h"
#include "planner/borrowing.h"
#include "planner/graph_search.h"

namespace hollowmere::planner {
namespace {

constexpr std::size_t kMostSpares = 3;

// A graph's fallback can start while its twin still works: for a dead sink, or at only one of a join's senders. It
// must then stop none of the twin's segments. Nor may an attached chain's, which runs from a stage's failed frame until
// its next good one.
bool takes_pacers(const Spec& spec) { return is_line(spec) && !spec.attached; }

// Whether the twin has the hop on a way to one of the parts. Only there does the notice of a failure pass.
bool leads_to_any(const Plant& plant, const Grant& twin, const Hop& hop, Message message,
                  std::span<const PartIndex> parts) {
  const Walk hops = walk(plant, twin);
  std::vector<bool> is_behind(hops.size());
  return std::ranges::any_of(hops, [&](const WalkedHop& one) {
    const bool follows = std::ranges::any_of(one.after(), [&](HopIndex before) { return is_behind[before]; });
    is_behind[one.index] = follows || (one.message == message && *one.hop == hop);
    return follows && (std::ranges::count(parts, part_of(one.resource)) > 0 ||
                       std::ranges::count(parts, node_part(plant.to(one.resource))) > 0);
  });
}

// A hop of a graph is the twin's only if all that lead to it are, and if the node that keeps its frames for the
// fallback would hear of the failure.
std::vector<bool> shared_hops(const Plant& plant, const Grant& way, const Grant& twin,
                              std::span<const PartIndex> covers) {
  std::vector<bool> is_shared(way.hops.size(), true);
  for (HopIndex hop = 0; hop < way.hops.size();) {
    const std::vector<HopIndex>& after = way.wiring[hop].after;
    is_shared[hop] = is_shared[hop] && has_hop(twin, way.hops[hop], way.wiring[hop].message) &&
                     std::ranges::all_of(after, [&](HopIndex before) { return is_shared[before]; });
    if (const auto other_input = is_shared[hop] ? other_input_of(twin, way, hop) : std::nullopt) {
      hop = *other_input;
      is_shared[hop] = false;
      continue;
    }
    // A passive switch keeps no frame, so a segment is shared as a whole or not at all.
    const bool splits_segment = !is_shared[hop] && way.hops[hop].pacing == Pacing::onward && is_shared[hop - 1];
    const bool is_kept_for =
        !is_shared[hop] && is_link_resource(way.hops[hop].resource) && !after.empty() && is_shared[after[0]];
    if (splits_segment ||
        (is_kept_for && !leads_to_any(plant, twin, way.hops[after[0]], way.wiring[hop].message, covers))) {
      hop = after[0];
      is_shared[hop] = false;
    } else {
      ++hop;
    }
  }
  return is_shared;
}

void put_first(Grant& way, const std::vector<bool>& is_shared) {
  std::vector<HopIndex> order(way.hops.size());
  std::iota(order.begin(), order.end(), 0);
  way.kept_at =
      std::ranges::stable_partition(order, [&](HopIndex hop) { return is_shared[hop]; }).begin() - order.begin();
  const std::vector<Hop> hops = std::exchange(way.hops, {});
  const std::vector<Wire> wiring = std::exchange(way.wiring, {});
  for (const HopIndex hop : order) {
    way.hops.push_back(hops[hop]);
    for (HopIndex& before : way.wiring.emplace_back(wiring[hop]).after)
      before = std::ranges::find(order, before) - order.begin();
  }
}

}  // namespace

Detours::Detours(GrantSearch& search, const Spec& spec, std::span<const GrantPtr> own)
    : search_(search), plant_(search.plant()), spec_(spec), own_(own), twin_(*own.front()) {}

// A way that starts late shares only the hop on which the source sends, and the rates of segments.
std::vector<Hop> Detours::own_budget(std::int32_t late) const {
  std::vector<Hop> budget;
  std::ranges::copy_if(twin_.hops, std::back_inserter(budget), &Hop::is_paced);
  if (late > 0 && !twin_.hops.front().is_paced()) budget.push_back(twin_.hops.front());
  if (late > 0) return budget;
  std::vector<const Grant*> before;
  for (const GrantPtr& grant : own_) {
    if (grant->is_fallback() || !can_share(twin_, *grant)) continue;
    std::ranges::move(budget_beyond(*grant, before), std::back_inserter(budget));
    before.push_back(grant.get());
  }
  return budget;
}

std::optional<Grant> Detours::mirrored(const Route& route) const {
  const auto is_alike = [](const Leg& leg, const Hop& hop) { return leg.is_link() || leg.resource == hop.resource; };
  if (!std::ranges::equal(route, twin_.hops, is_alike)) return std::nullopt;
  Grant copy = twin_;
  for (std::size_t index = 0; index < route.size(); ++index) copy.hops[index].resource = route[index].resource;
  for (const Segment& segment : segments_of(copy.hops)) {
    if (!std::ranges::equal(segment.hops, segment_at(twin_.hops, segment.first).hops))
      give_own_pacer(copy, segment, spec_.id);
  }
  return copy;
}

std::optional<ResourceIndex> Detours::link_between(NodeIndex from, NodeIndex to) const {
  const bool from_has_fewer = plant_.ports(from).size() < plant_.ports(to).size();
  for (const Plant::Port& port : plant_.ports(from_has_fewer ? from : to)) {
    if (port.to == (from_has_fewer ? to : from) && (search_.marks()[link_part(port.link)] & SearchFilter{}.barred) == 0)
      return from_has_fewer ? port.out : port.in;
  }
  return std::nullopt;
}

std::optional<Grant> Detours::mirrored(NodeIndex failed, NodeIndex spare) const {
  Grant copy = twin_;
  const auto instead = [&](NodeIndex node) { return node == failed ? spare : node; };
  for (Hop& hop : copy.hops) {
    const NodeIndex from = plant_.from(hop.resource);
    const NodeIndex to = plant_.to(hop.resource);
    if (from != failed && to != failed) continue;
    const auto resource = from == to ? node_resource(spare) : link_between(instead(from), instead(to));
    if (!resource) return std::nullopt;
    hop.resource = *resource;
  }
  // On a quicker node the same batch ends sooner.
  for (const WalkedHop& job : jobs_of(twin_)) {
    if (job.resource != node_resource(failed) || job.hop->seats == 0) continue;
    const std::vector<std::int32_t> lengths = lengths_on(spare, job);
    if (lengths.empty()) return std::nullopt;
    copy.hops[job.index].runs.front().count = lengths.back();
  }
  return copy;
}

// None for a node that no hop leads to, such as one whose agent only sends a device's frames.
std::span<const Topology::Bay> Detours::bays_before(NodeIndex node) const {
  const auto hop = std::ranges::find_if(twin_.hops, [&](const Hop& one) { return plant_.to(one.resource) == node; });
  if (hop == twin_.hops.end()) return {};
  return search_.topology().exits(plant_.from(hop->resource)).bays;
}

std::size_t Detours::neighbours_of(NodeIndex node) const {
  for (const Topology::Bay& bay : bays_before(node)) {
    if (std::ranges::count(bay.arcs, node, &Topology::Arc::to) > 0) return bay.arcs.size();
  }
  return 0;
}

std::vector<std::int32_t> Detours::lengths_on(NodeIndex spare, const WalkedHop& job) const {
  std::vector<std::int32_t> lengths =
      batch_slots_on(spec_.stages[job.stage()], plant_.nodes()[spare], plant_.timing().slot_us);
  const std::size_t seats = job.hop->seats;
  lengths.resize(lengths.size() >= seats && lengths[seats - 1] <= job.runs().front().count ? seats : 0);
  return lengths;
}

absl::InlinedVector<Run, 3> Detours::runs_on(NodeIndex spare, const WalkedHop& job,
                                             std::span<const std::int32_t> lengths, const Borrowing& borrowing) const {
  if (job.hop->seats == 0) return {job.runs().begin(), job.runs().end()};
  const std::int32_t first = job.runs().front().first;
  const Batches* batches = search_.bookings().occupancy().batches(spare);
  const std::int64_t start = twin_.rate.has_leap_slots() ? twin_.rate.with_leaps(first) : first;
  const Batch* batch = batches == nullptr ? nullptr : batches->find(program_key(spec_, job.stage()), start, lengths);
  const std::int32_t frames = batch == nullptr ? 0 : borrowing.frames_in(*batch);
  absl::InlinedVector<Run, 3> runs = lanes_added(lengths, frames, frames + 1);
  for (Run& run : runs) run.first += first;
  return runs;
}

std::vector<NodeIndex> Detours::spares_for(NodeIndex failed, std::span<const PartIndex> covers,
                                           bool adds_compute) const {
  const Walk jobs = jobs_of(twin_);
  const WalkedHop* job = std::ranges::find(jobs, node_resource(failed), &WalkedHop::resource);
  if (job == jobs.end()) return {};  // the node only hosts a device
  const Stage& stage = spec_.stages[job->stage()];
  const std::int32_t period = twin_.period_us / plant_.timing().slot_us;
  const std::int32_t wcet_us = wcet_on(stage, plant_.nodes()[failed]);
  const Occupancy& occupancy = search_.bookings().occupancy();
  const Borrowing borrowing(occupancy, {}, covers, false);
  // No reserve is shared in a queue, so a spare's port fills up long before its lanes do.
  const std::vector<PortDraw> draws =
      plant_.has_segments() ? merged_draws(flows_of(plant_, std::array{&twin_})) : std::vector<PortDraw>();
  const Levels& levels = occupancy.levels();
  const auto has_port_for = [&](ResourceIndex link) {
    return std::ranges::all_of(draws, [&](PortDraw draw) {
      return plant_.to(std::exchange(draw.port, link)) != failed || !plant_.is_paced(link) ||
             !levels.queues().limit_passed(link, levels.within_allowances(link, levels.queues().fill_with(draw, {})));
    });
  };
  std::vector<std::int32_t> lent;
  // By the slots added, the same zone, the reserve that is there already, and the room for more.
  std::vector<std::tuple<std::int32_t, bool, std::int64_t, std::int64_t, NodeIndex>> ranked;
  for (const Topology::Bay& bay : bays_before(failed)) {
    const Node& kind = plant_.nodes()[search_.topology().sample_of(bay.district)];
    if (!analysis::has_labels(kind, stage) || wcet_on(stage, kind) > wcet_us) continue;
    const std::vector<std::int32_t> lengths =
        job->hop->seats > 0 ? lengths_on(bay.arcs.front().to, *job) : std::vector<std::int32_t>();
    if (lengths.size() != job->hop->seats) continue;
    for (const Topology::Arc& arc : bay.arcs) {
      const ResourceIndex lanes = node_resource(arc.to);
      const std::int64_t reserved = search_.bookings().reserved(lanes);
      if (reserved == 0 && !adds_compute) continue;
      if (arc.to == failed || (search_.marks()[node_part(arc.to)] & SearchFilter{}.barred) != 0) continue;
      if (!analysis::allows(plant_, stage, arc.to)) continue;
      if (spec_.attached &&
          !search_.bookings().attached().serves(arc.to, key_of_name(stage.program), chain_key(spec_.id)))
        continue;
      if (!has_port_for(arc.resource)) continue;
      lent.assign(period, 0);
      if (reserved > 0) borrowing.add_to(lanes, twin_.rate, lent);
      std::int32_t added = 0;
      for (const Run& run : runs_on(arc.to, *job, lengths, borrowing)) {
        for (std::int32_t slot = run.first; slot < run.first + run.count; ++slot) added += lent[slot % period]-- <= 0;
      }
      if (added > 0 && (!adds_compute || search_.bookings().unbooked(lanes) < added)) continue;
      ranked.emplace_back(added, plant_.zone_of(arc.to) == plant_.zone_of(failed), -reserved,
                          -search_.bookings().unbooked(lanes), arc.to);
    }
  }
  const auto end = ranked.begin() + static_cast<std::ptrdiff_t>(std::min(ranked.size(), kMostSpares));
  std::ranges::partial_sort(ranked, end);
  std::vector<NodeIndex> spares;
  std::transform(ranked.begin(), end, std::back_inserter(spares), [](const auto& entry) { return std::get<4>(entry); });
  return spares;
}

std::optional<Grant> Detours::searched(const Spec& pinned, std::span<const PartIndex> covers, std::int32_t late,
                                       bool adds_compute) const {
  Spec sooner = sooner_by(pinned, Micros{late} * longest_period_us(spec_));
  sooner.release_us = twin_.release_us;
  SearchFilter filter{.gives_up_early = !adds_compute, .twin = &twin_, .takes_pacers = takes_pacers(spec_)};
  if (const auto node = std::ranges::find_if_not(covers, is_link_part); node != covers.end() && !is_zone_part(*node))
    filter.away_from_zone = plant_.zone_of(index_of_part(*node));
  const GrantPtr found = is_line(spec_)
                             ? find_line(sooner, filter, covers, late, adds_compute)
                             : find_graph_around(search_, sooner, twin_, {filter, true, covers, adds_compute});
  return found ? std::optional(*found) : std::nullopt;
}

// The search is lent the chain's slots whatever message it puts there. Where it has put another one and there is no
// room for both, it has to do without them.
GrantPtr Detours::find_line(const Spec& sooner, SearchFilter filter, std::span<const PartIndex> covers,
                            std::int32_t late, bool adds_compute) const {
  std::vector<Hop> own = own_budget(late);
  for (;;) {
    GrantPtr found = [&] {
      const Borrowing borrowing(search_.bookings().occupancy(), own, covers, adds_compute);
      const Lent lent(search_.bookings(), borrowing);
      return search_.find(sooner, filter).grant;
    }();
    if (!found || late > 0) return found;
    Grant trial = *found;
    trial.covers.assign(covers.begin(), covers.end());
    const auto booked = std::make_shared<const Grant>(std::move(trial));
    const bool fits = search_.bookings().book(booked);
    const auto is_crowded = [&](const Hop& hop) { return !fits && search_.bookings().is_overbooked(hop.resource); };
    const std::size_t withdrawn = std::erase_if(own, is_crowded);
    search_.bookings().release(*booked);
    if (withdrawn == 0) return found;
    search_.allow_effort(spec_);
  }
}

const Route* Detours::route_beside(const Spec& pinned) const {
  std::vector<PartIndex> parts = parts_on(plant_, twin_);
  std::erase_if(parts, [&](PartIndex part) {
    return std::ranges::binary_search(twin_.unavoidable, part) || is_named_by(Protection::edge, plant_, part);
  });
  for (const WalkedHop& job : jobs_of(twin_)) {
    for (const PartIndex gate : search_.topology().gates_of(index_of_resource(job.resource))) std::erase(parts, gate);
  }
  if (parts.empty()) return nullptr;
  const std::vector<Hop> own = own_budget(0);
  const Borrowing borrowing(search_.bookings().occupancy(), own, {}, false);
  const Lent lent(search_.bookings(), borrowing);
  const Marking penalized(search_.marks(), std::move(parts), kPenalized);
  return search_.any_route(pinned, {});
}

Grant Detours::as_fallback(Grant way, std::span<const PartIndex> covers, std::int32_t late) const {
  if (way.wiring.empty()) {
    // The source sends each frame once. A way that leaves it by another link starts with that link.
    if (way.hops.front().resource == twin_.hops.front().resource && !way.hops.front().is_paced())
      way.hops.front() = twin_.hops.front();
    way.kept_at = common_hops(twin_, way);
  } else {
    put_first(way, shared_hops(plant_, way, twin_, covers));
  }
  way.covers.assign(covers.begin(), covers.end());
  const std::int32_t shift = late * (way.period_us / plant_.timing().slot_us);
  for (Hop& hop : std::span(way.hops).subspan(way.kept_at)) {
    for (Run& run : hop.runs) run.first += shift;
  }
  return way;
}

GrantPtr Detours::proven(Grant grant) const {
  for (const Segment& own : segments_of(grant.hops)) {
    const auto needs_the_pacer = [&](const Segment& other) {
      return other.sender(plant_) == own.sender(plant_) && other.hops.front().pacer == own.hops.front().pacer &&
             !std::ranges::equal(own.hops, other.hops) &&
             !(takes_pacers(spec_) && yields_its_pacer(plant_, other, grant.covers));
    };
    // A silent segment starts all fallbacks around its parts, so they must not stop each other either.
    const auto flows_beside = [&](const GrantPtr& other) {
      return (other.get() == &twin_ || (!takes_pacers(spec_) && own.first >= grant.kept_at)) &&
             std::ranges::any_of(segments_of(other->hops), needs_the_pacer);
    };
    if (!plant_.is_hosted(own.sender(plant_)) && std::ranges::any_of(own_, flows_beside))
      give_own_pacer(grant, own, spec_.id);
  }
  grant.books_headers = spec_.books_headers.value;  // its twin may differ, if the chain has a stored grant
  bind_seats(grant, spec_, plant_);
  if (analysis::proof_fault(plant_, spec_, grant)) return nullptr;
  for (const Segment& segment : segments_of(grant.hops)) {
    if (segment.first >= grant.kept_at && search_.marks().is_closed(way_of(plant_, segment))) return nullptr;
  }
  grant.unavoidable = twin_.unavoidable;
  grant.tick_us = twin_.tick_us;
  bind_to_chain(grant, spec_);
  return std::make_shared<const Grant>(std::move(grant));
}

}  // namespace hollowmere::planner
