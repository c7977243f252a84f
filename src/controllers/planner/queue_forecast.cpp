#include "planner/queue_forecast.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>

#include "model/passive.h"
#include "model/queues.h"

namespace hollowmere::planner {
namespace {

// What a sender's own card is expected to add to its send window.
constexpr double kCardUs = 200;
constexpr double kTightShare = 0.6;  // of a port's memory
constexpr int kRounds = 4;

// Some devices' traffic, as it enters a switch.
struct Inflow {
  ResourceIndex input = kOwnFrames;  // that stands for all devices on the switch itself
  double devices = 0;
  double lag_us = 0;
};

struct Trunk {
  ResourceIndex port = 0;
  NodeIndex to = 0;
  std::size_t inflow = 0;  // its place among those of that switch
  double most_rate = 0;    // that it can take of each device
};

struct Switch {
  std::vector<Inflow> inflows;
  std::vector<Trunk> trunks;  // that lead closer to an edge node. They share the traffic evenly.
  double devices = 0;
  double most_rate = 0;  // that each of those can send from here to an edge node
  bool is_tight = false;
};

class Forecaster {
 public:
  explicit Forecaster(const Topology& topology)
      : topology_(topology), plant_(topology.plant()), switches_(plant_.nodes().size()) {
    for (NodeIndex node = 0; node < switches_.size(); ++node) {
      if (topology.is_switch(node)) farthest_first_.push_back(node);
    }
    std::ranges::stable_sort(farthest_first_, std::greater(), [&](NodeIndex node) { return distance_of(node); });
    for (const NodeIndex node : farthest_first_) pour(node);
  }

  // A port whose queue would not fit its memory lowers the rates for the next round.
  QueueForecast settle() {
    QueueForecast result{std::vector<float>(plant_.resource_bound()), std::vector<bool>(switches_.size())};
    for (int round = 0; round < kRounds; ++round) {
      for (const NodeIndex node : std::views::reverse(farthest_first_)) look_ahead(switches_[node]);
      for (const NodeIndex node : farthest_first_) {
        for (Trunk& trunk : switches_[node].trunks) result.stay_us[trunk.port] = static_cast<float>(pass(node, trunk));
        result.is_tight[node] = switches_[node].is_tight;
      }
    }
    return result;
  }

 private:
  [[nodiscard]] std::uint16_t distance_of(NodeIndex node) const {
    return topology_.distances_to_edges()[topology_.switch_number(node)];
  }

  // Adds the switch's own devices to those behind it, and passes them all on.
  void pour(NodeIndex node) {
    Switch& here = switches_[node];
    Inflow own;
    for (const Plant::Port& port : plant_.ports(node)) {
      if (plant_.nodes()[port.to].kind == NodeKind::device) {
        own.devices += 1;
        own.lag_us += (static_cast<double>(send_window_us(plant_, port.to)) + kCardUs - own.lag_us) / own.devices;
      } else if (topology_.is_switch(port.to) && distance_of(port.to) < distance_of(node)) {
        here.trunks.push_back({port.out, port.to});
      }
    }
    if (own.devices > 0) here.inflows.push_back(own);
    for (const Inflow& inflow : here.inflows) here.devices += inflow.devices;
    if (here.devices == 0) here.trunks.clear();
    for (Trunk& trunk : here.trunks) {
      const double devices = here.devices / static_cast<double>(here.trunks.size());
      trunk.most_rate = plant_.capacity(trunk.port) / devices;
      trunk.inflow = switches_[trunk.to].inflows.size();
      switches_[trunk.to].inflows.push_back({trunk.port, devices});
    }
  }

  [[nodiscard]] double rate_through(const Trunk& trunk) const {
    const Switch& next = switches_[trunk.to];
    return next.trunks.empty() ? trunk.most_rate : std::min(trunk.most_rate, next.most_rate);
  }

  void look_ahead(Switch& here) const {
    here.most_rate = 0;
    for (const Trunk& trunk : here.trunks) {
      here.most_rate = std::max(here.most_rate, rate_through(trunk));
      here.is_tight |= switches_[trunk.to].is_tight;
    }
  }

  // Gives the stay in the trunk's queue, and tells the next switch of the lag after it.
  double pass(NodeIndex node, Trunk& trunk) {
    Inflow& onward = switches_[trunk.to].inflows[trunk.inflow];
    const auto crossing_us = static_cast<double>(longest_crossing_us(plant_, trunk.port));
    if (!plant_.is_passive(node)) {
      onward.lag_us = static_cast<double>(2 * send_window_us(plant_, node)) + crossing_us;
      return 0;
    }
    const double capacity = std::max(plant_.capacity(trunk.port), 1);
    const double rate = std::min(rate_through(trunk) * onward.devices, 0.99 * capacity);
    Queues queues(plant_);
    double lag_us = 0;
    for (const Inflow& inflow : switches_[node].inflows) {
      const double share = inflow.devices / switches_[node].devices;
      lag_us += share * inflow.lag_us;
      queues.add({.port = trunk.port,
                  .input = inflow.input,
                  .rate = std::max<std::int64_t>(static_cast<std::int64_t>(share * rate), 1),
                  .lag_us = static_cast<Micros>(inflow.lag_us)},
                 1);
    }
    const Queues::Fill fill = queues.fill(trunk.port);
    const double used = static_cast<double>(fill.memory_bytes) /
                        static_cast<double>(std::max<std::int64_t>(port_buffer_bytes(plant_.nodes()[node]), 1));
    switches_[node].is_tight |= used > kTightShare;
    // Lower rates shorten the earlier queues too, so the memory falls about with their square.
    if (used > 1) trunk.most_rate = rate_through(trunk) / std::sqrt(used);
    const double stay_us = std::min<double>(static_cast<double>(fill.stay_us) / std::max(used, 1.0), kMaxQueueUs);
    onward.lag_us = lag_us + stay_us + crossing_us;
    return stay_us;
  }

  const Topology& topology_;
  const Plant& plant_;
  std::vector<Switch> switches_;  // by node
  std::vector<NodeIndex> farthest_first_;
};

}  // namespace

QueueForecast forecast_queues(const Topology& topology) {
  return topology.plant().has_segments() ? Forecaster(topology).settle() : QueueForecast();
}

}  // namespace hollowmere::planner
