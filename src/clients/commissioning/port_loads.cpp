#include "commissioning/port_loads.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "model/passive.h"

namespace hollowmere::commissioning {
namespace {

// A port whose rate or memory is full costs as much as so many further links.
constexpr double kFullRateCost = 8;
constexpr double kFullMemoryCost = 8;
// A backlog costs a little in any memory, since it is a delay too.
constexpr double kBacklogCost = 0.5;

}  // namespace

double PortLoads::room_mbps(ResourceIndex port) const {
  return 8.0 * std::max(plant_.capacity(port), 1) / plant_.timing().slot_us;
}

// No burst comes faster than its cable. So the same traffic queues less if it comes over fewer cables, and not at all
// while those together are no faster than the port.
void PortLoads::add_to(Port& own, ResourceIndex port, ResourceIndex input, Stream stream) const {
  auto* found = std::ranges::find(own.inputs, input, &Input::link);
  if (found == own.inputs.end()) found = &own.inputs.emplace_back(Input{input});
  found->sum = {found->sum.mbps + stream.mbps, found->sum.burst_bytes + stream.burst_bytes};
  own.mbps += stream.mbps;

  // For each input: how long its burst lasts, and by how much it is faster than its rate meanwhile.
  absl::InlinedVector<std::pair<double, double>, 32> bursts;
  for (const auto& [link, sum] : own.inputs) {
    const double line_mbps = plant_.links()[index_of_resource(link)].mbps;
    const double excess = std::max(line_mbps - sum.mbps, line_mbps / 100) / 8;
    bursts.emplace_back(sum.burst_bytes / excess, excess);
  }
  std::ranges::sort(bursts, std::greater());
  // The queue grows for as long as the bursts that still last take more than the port has to spare.
  const double spare = std::max(room_mbps(port) - own.mbps, 0.0) / 8;
  double until_us = 0;
  for (double excess = 0; const auto& [lasts_us, more] : bursts) {
    excess += more;
    if (excess <= spare) continue;
    until_us = lasts_us;
    break;
  }
  own.backlog_bytes = -spare * until_us;
  for (const auto& [lasts_us, excess] : bursts) own.backlog_bytes += excess * std::min(lasts_us, until_us);
}

void PortLoads::add(std::span<const ResourceIndex> links, Stream stream) {
  for (std::size_t place = 1; place < links.size(); ++place) {
    Port& own = ports_[links[place]];
    double& of_switch = switch_bytes_[plant_.from(links[place])];
    of_switch -= own.backlog_bytes;
    add_to(own, links[place], links[place - 1], stream);
    of_switch += own.backlog_bytes;
  }
}

double PortLoads::crowding(ResourceIndex port, ResourceIndex input, Stream stream) const {
  Port with = ports_[port];
  add_to(with, port, input, stream);
  const double more_bytes = with.backlog_bytes - ports_[port].backlog_bytes;
  const Node& node = plant_.nodes()[plant_.from(port)];
  const double memory =
      std::max(with.backlog_bytes / static_cast<double>(port_buffer_bytes(node)),
               (switch_bytes_[plant_.from(port)] + more_bytes) / static_cast<double>(node.buffer_bytes));
  return kFullRateCost * std::pow(with.mbps / room_mbps(port), 2) +
         (kBacklogCost + kFullMemoryCost * memory * memory) * more_bytes / stream.burst_bytes;
}

}  // namespace hollowmere::commissioning
