#include "planner/spare_time.h"

#include <algorithm>
#include <numeric>

#include "analysis/declared_jitter.h"
#include "analysis/proof.h"
#include "model/graph.h"
#include "model/protection.h"
#include "model/segment.h"

namespace hollowmere::planner {
namespace {

constexpr Micros kWaitAfterAHopUs = 1'000;
// Real frames go early, so a wait before the first hop is a lead that carries them through a pause of any machine.
constexpr Micros kLeadUs = 10'000;
// Neither takes more than such a part of what the stages leave of the deadline.
constexpr Micros kPartsForAWait = 16;
constexpr Micros kPartsForTheLead = 3;
// A sender's stall is part of its run, which must fit in the period. So it raises the rate by up to this part.
constexpr Slots kPartsOfAPeriodForAStall = 10;

bool is_undeclared(const Topology& topology, ResourceIndex resource) {
  return !analysis::is_declared(topology.transits()[topology.transit_after(resource)].jitter());
}

void add_wait(Ladder& ladder, std::size_t rung, Slots wait) {
  ladder.rungs[rung].lead += wait;
  ladder.span += wait;
}

// Each hop begins no sooner than in that grant, if that has the same route and only slots.
Ladders with_waits_of(const Plant& plant, const Grant& grant, const Route& route, Ladder ladder) {
  if (!std::ranges::equal(grant.hops, route, {}, &Hop::resource, &Leg::resource) ||
      std::ranges::any_of(route, &Leg::is_paced))
    return {};
  Slots time = grant.release_us / plant.timing().slot_us;
  for (std::size_t index = 0; index < route.size(); ++index) {
    time += ladder.rungs[index].lead;
    const Slots more = std::max<Slots>(grant.hops[index].runs.front().first - time, 0);
    add_wait(ladder, index, more);
    time += more + route[index].service;
  }
  return {std::move(ladder)};
}

// 0, 1/2, 1/4, 3/4, 1/8 and so on, which are evenly spread however many there are.
double spread_fraction(std::int32_t index) { return index == 0 ? 0 : (index % 2 + spread_fraction(index / 2)) / 2; }

// By how much the source could be later, beyond all that its profiles allow.
Slots spare_on_first_hop(const Plant& plant, const Spec& spec, const Grant& grant) {
  const Run& run = grant.hops.front().runs.front();
  const Node& source = plant.nodes()[spec.source];
  if (analysis::is_declared(plant.jitter(source.jitter)) && !plant.is_hosted(spec.source)) return 0;
  if (!plant.is_hosted(spec.source)) return run.first - grant.release_us / plant.timing().slot_us;
  return run.count - message_in(plant, spec, segment_at(grant.hops, 0), sent_by(spec.source)).slots_to_send(run.amount);
}

}  // namespace

DefaultWaits::DefaultWaits(const Plant& plant, const Spec& spec) {
  if (!spec.attached) return;
  Micros spare_us = time_allowed_us(spec);
  for (const Stage& stage : spec.stages) spare_us -= stage.wcet_us;
  if (spare_us <= 0) return;
  const Micros slot_us = plant.timing().slot_us;
  wait_ = std::min(ceil_div(kWaitAfterAHopUs, slot_us), spare_us / kPartsForAWait / slot_us);
  stall_ = std::min<Slots>(wait_, spec.period_us / kPartsOfAPeriodForAStall / slot_us);
  // Other branches and fallbacks have their own use for that time.
  if (is_line(spec) && !asks_for_protection(spec))
    lead_ = std::min<Micros>({kLeadUs, spec.period_us / 2, spare_us / kPartsForTheLead}) / slot_us;
}

// By rung. A hosted device keeps its own time, but its program needs some to hand the frame over.
std::vector<Slots> DefaultWaits::wanted_on(const Topology& topology, NodeIndex source, const Route& route) const {
  const Plant& plant = topology.plant();
  std::vector<Slots> waits(route.size() + 1);
  bool is_on_stretch = plant.is_hosted(source);
  if (!is_on_stretch && is_undeclared(topology, node_resource(source))) waits[0] = wait_;
  for (std::size_t index = 0; index < route.size(); ++index) {
    const ResourceIndex resource = route[index].resource;
    if (is_on_stretch) {
      is_on_stretch = plant.is_passive(plant.to(resource));
      if (!is_on_stretch && is_undeclared(topology, node_resource(plant.to(resource))))
        waits[index + 1] = index == 0 ? stall_ : wait_;
    } else if (!plant.is_passive(plant.from(resource)) && is_undeclared(topology, resource)) {
      waits[index + 1] = route[index].is_paced ? stall_ : wait_;
    }
  }
  return waits;
}

// The rung before which a route that has no profile gets its lead. A hosted camera whose pace is yet to be chosen gets
// that from Haste instead, since here it would raise the rates.
std::optional<std::size_t> DefaultWaits::rung_for_lead(const Route& route, std::span<const Slots> waits) const {
  if (std::ranges::none_of(route, &Leg::is_paced))
    return std::ranges::count(waits, 0) == 0 ? std::optional<std::size_t>(0) : std::nullopt;
  const auto job = static_cast<std::size_t>(std::ranges::find_if_not(route, &Leg::is_paced) - route.begin());
  const bool follows_stretch = job > 1 && std::ranges::count(waits.first(job), 0) == std::ssize(waits.first(job));
  return keeps_pace && follows_stretch && waits[job] > 0 ? std::optional(job) : std::nullopt;
}

Ladders DefaultWaits::ladders_for(const Topology& topology, const Spec& spec, const Route& route, SearchFilter filter,
                                  const Ladder& ladder, Slots slack) const {
  if (filter.waits_like != nullptr) return with_waits_of(topology.plant(), *filter.waits_like, route, ladder);
  if (!spec.attached || wait_ == 0 || filter.empty || slack <= 0) return {};
  const std::vector<Slots> waits = wanted_on(topology, spec.source, route);
  const Slots wanted = std::reduce(waits.begin(), waits.end());
  if (wanted == 0) return {};
  Ladder waiting = ladder;
  for (std::size_t rung = 0; rung < waits.size(); ++rung)
    add_wait(waiting, rung, waits[rung] * (wanted <= slack ? wanted : slack / 2) / wanted);
  const std::optional<std::size_t> first = rung_for_lead(route, waits);
  if (!first || lead_ == 0 || wanted + lead_ > slack) return {waiting};
  Ladder leading = waiting;
  add_wait(leading, *first, lead_);
  return {leading, waiting};
}

void stagger(const Plant& plant, const Occupancy& booked, const Spec& spec, Grant& grant) {
  if (!spec.attached || spec.release_us || spec.trigger || grant.rate || grant.seats.empty()) return;
  const Seat& seat = grant.seats.front();
  const Hop& job = grant.hops[seat.hop];
  const Batches* batches = booked.batches(index_of_resource(job.resource));
  const Batch* batch = batches != nullptr ? batches->find(seat.program, job.runs.front().first, seat.lengths) : nullptr;
  if (batch == nullptr) return;
  const Slots range = std::min<Slots>(seat.lengths.back(), spare_on_first_hop(plant, spec, grant) * 3 / 4);
  const auto later = static_cast<std::int32_t>(spread_fraction(batch->frames % job.seats) * static_cast<double>(range));
  if (later <= 0) return;
  Grant moved = grant;
  moved.release_us += later * plant.timing().slot_us;
  for (Hop& hop : std::span(moved.hops).first(plant.is_hosted(spec.source) ? segment_at(grant.hops, 0).end() : 0)) {
    hop.runs.front().first += later;
    hop.runs.front().count -= later;
  }
  const std::int32_t periods = moved.release_us / moved.period_us;
  moved.release_us -= periods * moved.period_us;
  for (Hop& hop : moved.hops) {
    for (Run& run : hop.runs) run.first -= periods * (moved.period_us / plant.timing().slot_us);
  }
  if (!analysis::proof_fault(plant, spec, moved)) grant = std::move(moved);
}

}  // namespace hollowmere::planner
