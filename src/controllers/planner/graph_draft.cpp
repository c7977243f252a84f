#include "planner/graph_draft.h"

#include <algorithm>

#include "model/seats.h"
#include "model/segment.h"

namespace hollowmere::planner {

GraphDraft::GraphDraft(const Plant& plant, const Grant& grant, absl::FunctionRef<bool(const WalkedHop&)> stays,
                       bool keeps_later_jobs)
    : release_us(grant.release_us), plant_(&plant) {
  std::vector<std::optional<HopIndex>> places(grant.hops.size());
  const Walk hops = walk(plant, grant);
  for (const WalkedHop& hop : hops) {
    const Segment segment = segment_at(grant.hops, hop.index);
    if (hop.hop->is_paced() && !std::all_of(hops.begin() + segment.first, hops.begin() + segment.end(), stays))
      continue;
    Wire wire{hop.message};
    for (const HopIndex before : hop.after()) {
      if (const std::optional<HopIndex> place = places[before]) wire.after.push_back(*place);
    }
    if (!stays(hop) || (wire.after.size() < hop.after().size() && !(hop.is_job() && keeps_later_jobs))) continue;
    places[hop.index] = entries_.size();
    entries_.push_back({*hop.hop, std::move(wire)});
  }
}

std::int64_t GraphDraft::end_of(HopIndex hop) const {
  if (entries_[hop].hop.is_paced()) {
    std::vector<Hop> hops{entries_[hop].hop};
    while (hops.back().pacing == Pacing::onward) hops.push_back(entries_[--hop].hop);
    return arrival_slot(*plant_, {0, hops});
  }
  const Run& last = entries_[hop].hop.runs.back();
  return std::int64_t{last.first} + last.count;
}

std::optional<HopIndex> GraphDraft::job_of(std::size_t stage) const {
  for (HopIndex hop = 0; hop < entries_.size(); ++hop) {
    if (entries_[hop].wire.message == made_by(stage) && !is_link_resource(entries_[hop].hop.resource)) return hop;
  }
  return std::nullopt;
}

std::optional<HopIndex> GraphDraft::bringing(Message message, NodeIndex node) const {
  std::optional<HopIndex> soonest;
  for (HopIndex hop = 0; hop < entries_.size(); ++hop) {
    if (entries_[hop].wire.message == message && node_after(hop) == node &&
        (!soonest || end_of(hop) < end_of(*soonest)))
      soonest = hop;
  }
  return soonest;
}

bool GraphDraft::has_input(HopIndex job, Message input) const {
  return std::ranges::any_of(entries_[job].wire.after,
                             [&](HopIndex hop) { return entries_[hop].wire.message == input; });
}

HopIndex GraphDraft::add(Hop hop, Message message, std::optional<HopIndex> after) {
  entries_.push_back({std::move(hop), {message, after ? std::vector{*after} : std::vector<HopIndex>()}});
  return static_cast<HopIndex>(entries_.size() - 1);
}

Grant GraphDraft::without_hops(const Spec& spec) const {
  Grant grant{.release_us = release_us.value_or(0), .period_us = spec.period_us, .rate = spec.rate};
  grant.hops.reserve(entries_.size());
  grant.wiring.reserve(entries_.size());
  return grant;
}

Grant GraphDraft::as_it_is(const Spec& spec) const {
  Grant grant = without_hops(spec);
  for (const Entry& entry : entries_) {
    grant.hops.push_back(entry.hop);
    grant.wiring.push_back(entry.wire);
  }
  bind_to_chain(grant, spec);
  bind_seats(grant, spec, *plant_);
  return grant;
}

// A job lists its inputs in the spec's order.
HopIndex GraphDraft::append_to(Grant& grant, const Spec& spec, HopIndex hop,
                               std::vector<std::optional<HopIndex>>& places) const {
  if (const std::optional<HopIndex> place = places[hop]) return *place;
  Wire wire = entries_[hop].wire;
  if (wire.after.size() > 1) {
    const Messages inputs = inputs_of(spec, stage_of(wire.message));
    std::ranges::sort(wire.after, {},
                      [&](HopIndex input) { return std::ranges::find(inputs, entries_[input].wire.message); });
  }
  for (HopIndex& before : wire.after) before = append_to(grant, spec, before, places);
  grant.hops.push_back(entries_[hop].hop);
  grant.wiring.push_back(std::move(wire));
  return places[hop].emplace(grant.hops.size() - 1);
}

Grant GraphDraft::finished(const Spec& spec, const Remnant& remnant) const {
  Grant grant = without_hops(spec);
  grant.without = remnant.without;
  std::vector<std::optional<HopIndex>> places(entries_.size());
  for (const Sink& sink : remnant.sinks) {
    if (const std::optional<HopIndex> arrival = bringing(sink.from, sink.node))
      append_to(grant, spec, *arrival, places);
  }
  bind_to_chain(grant, spec);
  bind_seats(grant, spec, *plant_);
  return grant;
}

}  // namespace hollowmere::planner
