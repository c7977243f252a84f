#include "planner/carry_room.h"

#include <fmt/core.h>
#include <algorithm>

namespace hollowmere::planner {

void CarryRoom::open(const Spec& spec, SearchFilter filter) {
  spec_ = spec.attached && !filter.ignores_carry ? &spec : nullptr;
  empty_ = filter.empty;
}

std::int64_t CarryRoom::booked_on(NodeIndex agent, bool empty) const {
  const CarryLoads& loads = bookings_.occupancy().carry_loads();
  const auto found = loads.find(agent);
  return empty || found == loads.end() ? 0 : found->second;
}

std::int64_t CarryRoom::bytes_in(std::size_t layer) const {
  return layer == 0 ? spec_->bytes : spec_->stages[layer - 1].out_bytes;
}

// In slots that are borrowed from the chain's own grant, the message is sent already.
std::int64_t CarryRoom::load_on(ResourceIndex link, std::size_t layer, NodeIndex agent) const {
  const bool is_sent = !empty_ && bookings_.borrowing() != nullptr && bookings_.borrowing()->has_own(link);
  if ((is_sent && !plant_.is_paced(link)) || std::ranges::count(agents_at(plant_, link), agent) == 0) return 0;
  const bool is_expected = plant_.is_paced(link) && layer < paced_loads_.size();
  return std::max(carry_load(bytes_in(layer), spec_->period_us), is_expected ? paced_loads_[layer] : 0);
}

void CarryRoom::expect_loads_of(const Grant& line) {
  paced_loads_.assign(spec_->stages.size() + 1, 0);
  std::size_t layer = 0;
  for (HopIndex hop = 0; hop < line.hops.size(); ++hop) {
    if (!is_link_resource(line.hops[hop].resource)) ++layer;
    if (line.hops[hop].pacing != Pacing::first) continue;
    paced_loads_[layer] = std::max(paced_loads_[layer], carry_load(plant_, line, hop, bytes_in(layer)));
  }
}

bool CarryRoom::has_room(ResourceIndex link, std::size_t layer, std::optional<Arrival> before) {
  return std::ranges::all_of(agents_at(plant_, link), [&](NodeIndex agent) {
    const std::int64_t load = booked_on(agent, empty_) + load_on(link, layer, agent) +
                              (before ? load_on(before->link, before->layer, agent) : 0);
    const bool fits = load <= carry_limit(plant_.nodes()[agent]);
    if (!fits) last_ = {agent, load};
    return fits;
  });
}

std::optional<CarryRoom::Overload> CarryRoom::overload_by(const Grant& grant, bool empty) const {
  absl::InlinedVector<const Grant*, 8> chain;
  for (const GrantPtr& own : empty ? std::span<const GrantPtr>() : bookings_.booked_for(grant.chain))
    chain.push_back(own.get());
  CarryLoads loads;
  add_carry_loads(plant_, chain, -1, loads);
  chain.push_back(&grant);
  add_carry_loads(plant_, chain, 1, loads);
  for (const Hop& hop : grant.hops) {
    for (const NodeIndex agent : agents_at(plant_, hop.resource)) {
      const std::int64_t load = loads[agent] + booked_on(agent, empty);
      if (load > carry_limit(plant_.nodes()[agent])) return Overload{agent, load};
    }
  }
  return std::nullopt;
}

std::string CarryRoom::describe(const Overload& overload) const {
  const Node& node = plant_.nodes()[overload.agent];
  return fmt::format("the agent of {} would carry {}", node.id, describe_carry(node, overload.load));
}

}  // namespace hollowmere::planner
