#include "planner/host_choice.h"

#include <algorithm>
#include <functional>

#include "model/graph.h"
#include "model/hosted.h"
#include "model/routed_way.h"
#include "model/state.h"

namespace hollowmere::planner {
namespace {

// Costs are in links. A closed way is still a way, so that a refusal can name the part at fault.
constexpr double kClosedCost = 1e6;
constexpr double kPriceWeight = 20;

// The cheapest way to each of the device's hosts, the cheapest first.
Stretches ways_to_hosts(const Topology& topology, const Bookings& bookings, const Marks& marks, const Spec& spec,
                        NodeIndex device, bool from_device) {
  const Plant& plant = topology.plant();
  std::vector<std::pair<double, Stretch>> priced;
  for (const NodeIndex host : plant.nodes()[device].hosts) {
    for (const Way& way : bookable_ways(plant, device, host, spec.attached)) {
      Stretch stretch{device, host, from_device, links_of(plant, from_device ? way : reversed(way))};
      double cost = is_closed(plant, marks, stretch) ? kClosedCost : 0;
      for (const ResourceIndex link : stretch.links)
        cost += 1 + kPriceWeight * bookings.traffic(topology.number_of(link)).price;
      priced.emplace_back(cost, std::move(stretch));
    }
  }
  std::ranges::stable_sort(priced, {}, [](const auto& one) { return std::pair(one.first, +one.second.host); });
  Stretches ways;
  for (auto& [cost, stretch] : priced) {
    if (std::ranges::count(ways, stretch.host, &Stretch::host) == 0) ways.push_back(std::move(stretch));
  }
  return ways;
}

}  // namespace

bool is_closed(const Plant& plant, const Marks& marks, const Stretch& stretch) {
  if (marks.is_closed(way_of(plant, stretch.links))) return true;
  return std::ranges::any_of(stretch.links, [&](ResourceIndex link) {
    return ((marks[part_of(link)] | marks[node_part(plant.from(link))] | marks[node_part(plant.to(link))]) & kClosed) !=
           0;
  });
}

std::vector<Stretches> choices_of_hosts(const Topology& topology, const Bookings& bookings, const Marks& marks,
                                        const Spec& spec) {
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
    if (std::ranges::any_of(open, is_suited)) std::erase_if(open, std::not_fn(is_suited));
    for (Stretch& way : open) {
      if (ways.empty() || (way != ways.front() && !is_closed(plant, marks, way))) ways.push_back(std::move(way));
    }
    if (!ways.empty()) by_end.push_back(std::move(ways));
  };
  for (const Source& source : senders_of(spec)) add(source.node, true);
  for (const Sink& sink : sinks_of(spec)) add(sink.node, false);
  std::vector<Stretches> choices(1);
  for (const Stretches& ways : by_end) choices.resize(std::max(choices.size(), ways.size()));
  for (std::size_t rank = 0; rank < choices.size(); ++rank) {
    for (const Stretches& ways : by_end) choices[rank].push_back(ways[rank % ways.size()]);
  }
  return choices;
}

}  // namespace hollowmere::planner
