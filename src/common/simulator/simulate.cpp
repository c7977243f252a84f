#include "simulator/simulate.h"

#include <algorithm>
#include <atomic>
#include <boost/pending/disjoint_sets.hpp>
#include <queue>
#include <thread>

#include "model/load.h"
#include "simulator/aimed_bursts.h"
#include "simulator/flow.h"

namespace hollowmere::simulator {
namespace {

using Meters = std::map<ResourceIndex, Meter>;
// Flows that compete for a slot or a queue, directly or through others. Nothing passes between two groups.
using Group = std::vector<Flow*>;

Meters meters_for(const Plant& plant, const std::vector<Flow>& flows, const Settings& settings) {
  std::vector<const Grant*> grants;
  for (const Flow& flow : flows) std::ranges::copy(flow.grants(), std::back_inserter(grants));
  Meters meters;
  for_each_load(plant, grants, [&](ResourceIndex resource, std::span<const std::int64_t> slots) {
    const std::int32_t capacity = plant.capacity(resource);
    const auto is_contested = [&](std::int64_t booked) { return settings.meter_every_slot || booked > capacity; };
    if (std::ranges::none_of(slots, is_contested)) return;
    std::vector<bool> contested(slots.size());
    std::transform(slots.begin(), slots.end(), contested.begin(), is_contested);
    meters.try_emplace(resource, capacity, std::move(contested));
  });
  return meters;
}

std::vector<Group> group(const Plant& plant, std::vector<Flow>& flows, const Meters& meters) {
  boost::disjoint_sets_with_storage<> sets(flows.size());
  std::map<ResourceIndex, std::size_t> first_user;
  for (std::size_t i = 0; i < flows.size(); ++i) {
    for (const Grant* grant : flows[i].grants()) {
      for (const Hop& hop : grant->hops) {
        if (meters.contains(hop.resource)) sets.union_set(i, first_user.try_emplace(hop.resource, i).first->second);
        // A switch's ports share its memory. Its node's resource has no other use, and a sender's only joins more
        // flows.
        if (hop.is_paced())
          sets.union_set(i, first_user.try_emplace(node_resource(plant.from(hop.resource)), i).first->second);
      }
    }
  }
  std::vector<Group> groups(flows.size());
  for (std::size_t i = 0; i < flows.size(); ++i) groups[sets.find_set(i)].push_back(&flows[i]);
  std::ranges::sort(groups, std::greater(), &Group::size);
  return groups;
}

// Instances go in the order of their releases, so a slot that runs short serves the oldest message first.
PacketCounts run(const Plant& plant, const Group& group, const Settings& settings) {
  Network network(plant, settings);
  for (Flow* flow : group) flow->attach(network);
  // A sender whose clock is ahead starts so much before its release.
  Micros lead_us = 0;
  for (const auto& [node, ahead_us] : settings.clock_ahead_us) lead_us = std::max(lead_us, ahead_us);
  using Turn = std::pair<Micros, Flow*>;
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns;
  for (Flow* flow : group) turns.emplace(flow->next_release_us(), flow);
  while (!turns.empty()) {
    Flow* const flow = turns.top().second;
    turns.pop();
    while (!flow->done() && (turns.empty() || Turn(flow->next_release_us(), flow) < turns.top())) {
      if (plant.has_segments()) network.run_until(flow->next_release_us() - lead_us);
      flow->run_cycle();
    }
    if (!flow->done()) turns.emplace(flow->next_release_us(), flow);
  }
  network.run_until(kNever);
  return network.counts();
}

}  // namespace

std::vector<Delivery> simulate(const Plant& plant, std::span<const ChainPtr> chains, const Settings& settings,
                               PacketCounts* packets) {
  std::vector<Flow> flows;
  for (const ChainPtr& chain : chains) {
    if (!chain->over()) flows.emplace_back(plant, *chain, settings);
  }
  Meters meters = meters_for(plant, flows, settings);
  for (Flow& flow : flows) flow.attach(meters);

  const std::vector<Group> groups = group(plant, flows, meters);
  std::vector<PacketCounts> counts(groups.size());
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t mine = next++; mine < groups.size(); mine = next++)
      counts[mine] = run(plant, groups[mine], settings);
  };
  {
    std::vector<std::jthread> others;
    for (std::size_t i = 1; i < std::min<std::size_t>(settings.threads, groups.size()); ++i) others.emplace_back(work);
    work();
  }
  if (packets != nullptr) {
    for (const PacketCounts& own : counts) packets->add(own);
    if (settings.aimed_rounds > 0) packets->add(play_aimed_bursts(plant, chains, settings));
  }

  std::vector<Delivery> deliveries;
  deliveries.reserve(flows.size());
  for (const Flow& flow : flows) deliveries.push_back(flow.delivery());
  return deliveries;
}

}  // namespace hollowmere::simulator
