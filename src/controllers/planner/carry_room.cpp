#include "planner/carry_room.h"

#include <algorithm>

namespace hollowmere::planner {

void CarryRoom::open(const Spec& spec, SearchFilter filter) {
  spec_ = spec.attached && !filter.ignores_carry ? &spec : nullptr;
  empty_ = filter.empty;
  if (spec_ == nullptr) return;
  work_.clear();
  means_.clear();
  for (std::size_t layer = 0; layer <= spec.stages.size(); ++layer) {
    means_.push_back({work_of_message(plant_.layout().packets, bytes_in(layer), spec.period_us, true),
                      work_of_message(plant_.layout().packets, bytes_in(layer), spec.period_us, false)});
  }
}

const AgentLoads& CarryRoom::booked(bool empty) const {
  static const AgentLoads kNone;
  return empty ? kNone : bookings_.occupancy().agent_loads();
}

std::int64_t CarryRoom::bytes_in(std::size_t layer) const {
  return layer == 0 ? spec_->bytes : spec_->stages[layer - 1].out_bytes;
}

// Whether the agent may be the host of the device that the message comes from or goes to.
bool CarryRoom::is_stretch(std::size_t layer, NodeIndex agent, bool is_sent) const {
  const NodeIndex device = is_sent ? spec_->sink : spec_->source;
  return layer == (is_sent ? spec_->stages.size() : 0) && std::ranges::count(plant_.nodes()[device].hosts, agent) > 0;
}

// In slots that are borrowed from the chain's own grant, the message is sent already.
bool CarryRoom::is_borrowed(ResourceIndex link) const {
  return !empty_ && bookings_.borrowing() != nullptr && bookings_.borrowing()->has_own(link) && !plant_.is_paced(link);
}

AgentWork CarryRoom::work_on(ResourceIndex link, std::size_t layer, NodeIndex agent, bool is_sent) const {
  if (is_borrowed(link) || std::ranges::count(agents_at(plant_, link), agent) == 0) return {};
  const auto end = is_sent ? &Ends::sender : &Ends::receiver;
  AgentWork work = means_[layer].*end;
  if (is_stretch(layer, agent, is_sent)) {
    work = AgentWork{.bits = work.bits}.add(work_of_turn(spec_->period_us, is_sent ? bytes_in(layer) : 0));
  } else if (plant_.is_paced(link)) {
    if (layer < paced_.size()) work = std::max(work, paced_[layer].*end);
  } else if (machines().agent_of(plant_.home(plant_.from(link))) == machines().agent_of(plant_.home(plant_.to(link)))) {
    return {.bits = work.bits};
  }
  work.neighbours = 1;
  return work;
}

// What an agent has done for the chain when it sends the message of that layer.
AgentWork CarryRoom::work_before(std::size_t layer, NodeIndex agent, std::optional<Arrival> before) const {
  if (!before) return {};
  AgentWork work = work_on(before->link, before->layer, agent, false);
  for (std::size_t input = before->layer; input < layer && !is_borrowed(before->link); ++input) {
    const bool is_copied = input > before->layer || is_stretch(input, agent, false);
    work.add(work_of_turn(spec_->period_us, is_copied ? bytes_in(input) : 0));
  }
  return work;
}

void CarryRoom::expect_work_of(const Grant& line) {
  paced_.assign(spec_->stages.size() + 1, {});
  std::size_t layer = 0;
  for (HopIndex hop = 0; hop < line.hops.size(); ++hop) {
    if (!is_link_resource(line.hops[hop].resource)) ++layer;
    if (line.hops[hop].pacing != Pacing::first) continue;
    const Segment segment = segment_at(line.hops, hop);
    if (plant_.is_hosted(segment.sender(plant_)) || plant_.is_hosted(segment.receiver(plant_))) continue;
    Ends& most = paced_[layer];
    most = {std::max(most.sender, work_of_message(plant_, line, hop, bytes_in(layer), true)),
            std::max(most.receiver, work_of_message(plant_, line, hop, bytes_in(layer), false))};
  }
}

std::optional<AgentOverload> CarryRoom::overload_at(NodeIndex agent, std::int64_t bits, const AgentWork& work) const {
  if (auto stated = passes_carry_mbps(plant_, agent, bits)) return stated;
  const AgentUse use = use_of(machines().of(agent), work);
  return use.fits() ? std::nullopt : std::optional(AgentOverload{.node = agent, .use = use});
}

bool CarryRoom::has_room(ResourceIndex link, std::size_t layer, std::optional<Arrival> before) {
  return std::ranges::all_of(agents_at(plant_, link), [&](NodeIndex agent) {
    const bool is_sent = agent == plant_.home(plant_.from(link));
    AgentWork work = work_on(link, layer, agent, is_sent);
    if (is_sent) work.add(work_before(layer, agent, before));
    const std::int64_t bits = booked(empty_).bits_at(agent) + work.bits;
    const auto [known, is_new] = work_.try_emplace(agent);
    if (is_new) known->second = booked(empty_).work_at(agent, machines());
    const std::optional<AgentOverload> overload = overload_at(agent, bits, work.add(known->second));
    if (overload) last_ = overload;
    return !overload;
  });
}

std::optional<AgentOverload> CarryRoom::overload_by(const Grant& grant, bool empty) const {
  absl::InlinedVector<const Grant*, 8> chain;
  for (const GrantPtr& own : empty ? std::span<const GrantPtr>() : bookings_.booked_for(grant.chain))
    chain.push_back(own.get());
  AgentLoads added;
  added.add(plant_, chain, -1);
  chain.push_back(&grant);
  added.add(plant_, chain, 1);
  const AgentLoads& loads = booked(empty);
  for (const NodeIndex agent : agents_on(plant_, grant)) {
    const std::int64_t bits = loads.bits_at(agent) + added.bits_at(agent);
    if (auto overload = overload_at(agent, bits, loads.work_at(agent, machines(), &added))) return overload;
  }
  return std::nullopt;
}

}  // namespace hollowmere::planner
