#include "planner/host_choice.h"

#include <algorithm>
#include <functional>

#include "analysis/proof.h"
#include "model/graph.h"
#include "model/hosted.h"
#include "model/levels.h"
#include "model/routed_way.h"
#include "model/state.h"
#include "planner/queue_price.h"

namespace hollowmere::planner {
namespace {

// Costs are in links.
constexpr double kClosedCost = 1e6;
constexpr double kPriceWeight = 20;
constexpr double kMemoryWeight = 10;
constexpr double kAgentWeight = 5;
constexpr double kMixingCost = 3;
constexpr double kEmptyHostCost = 6;
constexpr double kSecondHostCost = 2;
// Of all combinations together. Each costs a whole search, which takes the longer the more ends a graph has.
constexpr std::size_t kMostStretchesToTry = 64;

std::int64_t speed_of(const Plant& plant, const Stretch& stretch) {
  const auto mbps = [&](ResourceIndex link) { return plant.links()[index_of_resource(link)].mbps; };
  return mbps(std::ranges::min(stretch.links, {}, mbps));
}

// A source's stage mostly runs on its host. Jobs of one period pack well there. An empty host is the dearest, since a
// long job there may take the last lane that a short period could have.
double cost_of_mixing(const Plant& plant, const Bookings& bookings, const Spec& spec, NodeIndex host) {
  const std::int32_t home = plant.capacity(node_resource(host)) > 0 ? bookings.home_period(host) : 0;
  const std::int32_t own = spec.period_us / plant.timing().slot_us;
  if (home == own) return 0;
  if (home == 0) return kEmptyHostCost;
  return std::max(home, own) % std::min(home, own) == 0 ? kMixingCost / 2 : kMixingCost;
}

double cost_of_agent(const Bookings& bookings, NodeIndex host) {
  const AgentUse use = bookings.occupancy().agent_loads().use_at(host, bookings.attached().machines);
  return kAgentWeight * price_of_queue(static_cast<float>(use.share));
}

// A closed way is still a way, so that a refusal can name the part at fault.
double cost_of(const Topology& topology, const Bookings& bookings, const Marks& marks, const Spec& spec,
               const Stretch& stretch) {
  const Plant& plant = topology.plant();
  const Queues& queues = bookings.occupancy().levels().queues();
  double cost = is_closed(plant, marks, stretch) ? kClosedCost : 0;
  if (stretch.from_device && !spec.stages.empty()) cost += cost_of_mixing(plant, bookings, spec, stretch.host);
  if (spec.attached) cost += cost_of_agent(bookings, stretch.host);
  for (const ResourceIndex link : stretch.links) {
    cost += 1 + kPriceWeight * bookings.traffic(topology.number_of(link)).price +
            kMemoryWeight * price_of_queue(memory_used(plant, link, queues.fill(link)));
  }
  return cost;
}

// The cheapest way to each of the device's hosts, and any that is faster than the cheaper ones. The cheapest first.
Stretches ways_to_hosts(const Topology& topology, const Bookings& bookings, const Marks& marks, const Spec& spec,
                        NodeIndex device, bool from_device) {
  const Plant& plant = topology.plant();
  std::vector<std::pair<double, Stretch>> priced;
  for (const NodeIndex host : plant.nodes()[device].hosts) {
    for (const Way& way : bookable_ways(plant, device, host, spec.attached)) {
      Stretch stretch{device, host, from_device, links_of(plant, from_device ? way : reversed(way))};
      const double cost = cost_of(topology, bookings, marks, spec, stretch);
      priced.emplace_back(cost, std::move(stretch));
    }
  }
  std::ranges::stable_sort(priced, {}, [](const auto& one) { return std::pair(one.first, +one.second.host); });
  Stretches ways;
  for (auto& [cost, stretch] : priced) {
    const auto is_as_good = [&, &next = stretch](const Stretch& cheaper) {
      return cheaper.host == next.host && speed_of(plant, cheaper) >= speed_of(plant, next);
    };
    if (std::ranges::none_of(ways, is_as_good)) ways.push_back(std::move(stretch));
  }
  return ways;
}

// The place of one stretch for each end.
using Picks = std::vector<std::size_t>;

// Like an odometer. False after the last combination.
bool advance(Picks& picks, const std::vector<Stretches>& by_end) {
  for (std::size_t end = picks.size(); end-- > 0;) {
    if (++picks[end] < by_end[end].size()) return true;
    picks[end] = 0;
  }
  return false;
}

// The likeliest come first, since the bound may leave out the rest.
HostChoices combine(const std::vector<Stretches>& by_end) {
  std::vector<Picks> all;
  const auto add = [&](const auto& pick_for) {
    Picks picks(by_end.size());
    for (std::size_t end = 0; end < picks.size(); ++end) picks[end] = pick_for(end) % by_end[end].size();
    if (std::ranges::count(all, picks) == 0) all.push_back(std::move(picks));
  };
  std::size_t ranks = 1;
  for (const Stretches& ways : by_end) ranks = std::max(ranks, ways.size());
  for (std::size_t rank = 0; rank < ranks; ++rank) add([&](std::size_t /*end*/) { return rank; });
  if (by_end.size() > 1) {
    // All on one host need no segment between hosts, and ends that are spread out share no host's cable.
    for (const Stretch& one : by_end.front()) {
      add([&](std::size_t end) -> std::size_t {
        return std::ranges::find(by_end[end], one.host, &Stretch::host) - by_end[end].begin();
      });
    }
    add(std::identity());
  }
  HostChoices choices;
  for (Picks picks(by_end.size()); choices.is_complete && advance(picks, by_end);) {
    if (std::ranges::count(all, picks) > 0) continue;
    choices.is_complete = (all.size() + 1) * by_end.size() <= kMostStretchesToTry;
    if (choices.is_complete) all.push_back(picks);
  }
  for (const Picks& picks : all) {
    Stretches& set = choices.sets.emplace_back();
    for (std::size_t end = 0; end < picks.size(); ++end) set.push_back(by_end[end][picks[end]]);
  }
  return choices;
}

}  // namespace

bool is_closed(const Plant& plant, const Marks& marks, const Stretch& stretch) {
  if (marks.is_closed(way_of(plant, stretch.links))) return true;
  return std::ranges::any_of(stretch.links, [&](ResourceIndex link) {
    return ((marks[part_of(link)] | marks[node_part(plant.from(link))] | marks[node_part(plant.to(link))]) & kClosed) !=
           0;
  });
}

std::optional<AgentOverload> overloaded_host(const Plant& plant, const Bookings& bookings, const Spec& spec,
                                             const Stretches& stretches) {
  // A pair that seeks its lost standby is tried again and again, and its routes count its turns anew anyway.
  if (!spec.attached || (!spec.standby && !bookings.booked_for(chain_key(spec.id)).empty())) return std::nullopt;
  const Machines& machines = bookings.attached().machines;
  for (const Stretch& stretch : stretches) {
    AgentWork work = bookings.occupancy().agent_loads().work_at(stretch.host, machines);
    work.add(work_of_turn(spec.period_us));
    // The nodes of one process share memory.
    const Machines::Entry* agent = machines.find(stretch.host);
    if (is_line(spec) && !spec.stages.empty() && (agent == nullptr || !agent->is_shared)) {
      const Stage& stage = stretch.from_device ? spec.stages.front() : spec.stages.back();
      const std::int64_t bytes = stretch.from_device ? spec.bytes : stage.out_bytes;
      if (spec.standby || !analysis::may_run(plant, stage, stretch.host))
        work.add(work_of_message(plant.layout().packets, bytes, spec.period_us, stretch.from_device));
    }
    if (const AgentUse use = use_of(machines.of(stretch.host), work); !use.fits())
      return AgentOverload{.node = stretch.host, .use = use};
  }
  return std::nullopt;
}

HostChoices choices_of_hosts(const Topology& topology, const Bookings& bookings, const Marks& marks, const Spec& spec,
                             std::span<const PartIndex> was_on) {
  const Plant& plant = topology.plant();
  std::vector<Stretches> by_end;
  const auto add = [&](NodeIndex device, bool from_device) {
    if (!plant.is_hosted(device)) return;
    const auto is_suited = [&](const Stretch& way) {
      return suits(bookings.attached(), spec, device, from_device ? ProgramRole::source : ProgramRole::sink, way.host);
    };
    Stretches ways;
    for (const GrantPtr& own : bookings.booked_for(chain_key(spec.id))) {
      const Stretches booked = stretches_of(plant, *own);
      const Stretch* way = find_stretch(booked, device, from_device);
      if (way != nullptr && is_suited(*way) && is_bookable(plant, spec, *way) && !is_closed(plant, marks, *way) &&
          (ways.empty() || way->links < ways.front().links))
        ways = {*way};
    }
    Stretches open = ways_to_hosts(topology, bookings, marks, spec, device, from_device);
    const bool has_open_program =
        std::ranges::any_of(open, [&](const Stretch& way) { return is_suited(way) && !is_closed(plant, marks, way); });
    if (std::ranges::any_of(open, is_suited)) {
      std::erase_if(open, [&](const Stretch& way) {
        return !is_suited(way) && (has_open_program || std::ranges::count(was_on, node_part(way.host)) == 0);
      });
    }
    for (Stretch& way : open) {
      if (ways.empty() || (way != ways.front() && !is_closed(plant, marks, way))) ways.push_back(std::move(way));
    }
    if (!ways.empty()) by_end.push_back(std::move(ways));
  };
  for (const Source& source : senders_of(spec)) add(source.node, true);
  for (const Sink& sink : sinks_of(spec)) add(sink.node, false);
  HostChoices choices = combine(by_end);
  if (!spec.attached || !bookings.booked_for(chain_key(spec.id)).empty()) return choices;
  // Ends on one host spare both agents a message in each period.
  const auto cost_of_set = [&](const Stretches& set) {
    double cost = 0;
    for (const Stretch& stretch : set) {
      cost += cost_of(topology, bookings, marks, spec, stretch);
      if (stretch.host != set.front().host)
        cost += kSecondHostCost + cost_of_agent(bookings, stretch.host) + cost_of_agent(bookings, set.front().host);
    }
    return cost;
  };
  const auto best = std::ranges::min_element(choices.sets, {}, cost_of_set);
  std::rotate(choices.sets.begin(), best, best + 1);
  return choices;
}

}  // namespace hollowmere::planner
