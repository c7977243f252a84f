#include "commissioning/port_loads.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "model/passive.h"

namespace hollowmere::commissioning {
namespace {

// A port whose rate or memory is full costs as much as so many further links.
constexpr double kFullRateCost = 8;
constexpr double kFullMemoryCost = 8;
// A backlog costs a little in any memory, since it is a delay too.
constexpr double kBacklogCost = 0.5;

// What a link and the queue before it typically add to a stream's lag.
constexpr double kLagOfALinkUs = 150;

}  // namespace

PortLoads::Stream PortLoads::Stream::after(std::size_t links) const {
  return {mbps, burst_bytes + mbps / 8 * kLagOfALinkUs * static_cast<double>(links)};
}

double PortLoads::room_mbps(ResourceIndex port) const {
  return 8.0 * std::max(plant_.capacity(port), 1) / plant_.timing().slot_us;
}

void PortLoads::Port::add(ResourceIndex input, Stream stream) {
  auto* found = std::ranges::find(inputs, input, &Input::link);
  if (found == inputs.end()) found = &inputs.emplace_back(Input{input});
  found->sum = {found->sum.mbps + stream.mbps, found->sum.burst_bytes + stream.burst_bytes};
  mbps += stream.mbps;
}

// No burst comes faster than its cable. So the same traffic queues less if it comes over fewer cables, and not at all
// while those together are no faster than the port.
double PortLoads::backlog_of(ResourceIndex port, const Port& own) const {
  // For each input: how long its burst lasts, and by how much it is faster than its rate meanwhile.
  absl::InlinedVector<std::pair<double, double>, 32> bursts;
  for (const auto& [link, sum] : own.inputs) {
    const double line_mbps = plant_.links()[index_of_resource(link)].mbps;
    const double excess = std::max(line_mbps - sum.mbps, line_mbps / 100) / 8;
    bursts.emplace_back(sum.burst_bytes / excess, excess);
  }
  // The queue grows for as long as the bursts that still last take more than the port has to spare.
  const double spare = std::max(room_mbps(port) - own.mbps, 0.0) / 8;
  double until_us = 0;
  double lasting = 0;
  for (auto rest = bursts.begin(); rest != bursts.end() && lasting <= spare; ++rest) {
    std::iter_swap(rest, std::max_element(rest, bursts.end()));  // a few of them mostly settle it
    lasting += rest->second;
    if (lasting > spare) until_us = rest->first;
  }
  double bytes = -spare * until_us;
  for (const auto& [lasts_us, excess] : bursts) bytes += excess * std::min(lasts_us, until_us);
  return bytes;
}

void PortLoads::add(std::span<const ResourceIndex> links, Stream stream, Loss loss) {
  for (std::size_t place = 1; place < links.size(); ++place) {
    Port& own = loss ? changes_[{*loss, links[place]}] : ports_[links[place]];
    own.add(links[place - 1], stream.after(place));
    if (loss) continue;
    const double before = std::exchange(own.backlog_bytes, backlog_of(links[place], own));
    switch_bytes_[plant_.from(links[place])] += own.backlog_bytes - before;
  }
}

double PortLoads::crowding(ResourceIndex port, ResourceIndex input, Stream stream, Loss loss) const {
  Port with = ports_[port];
  if (const auto change = loss ? changes_.find({*loss, port}) : changes_.end(); change != changes_.end()) {
    for (const auto& [link, sum] : change->second.inputs) with.add(link, sum);
    with.backlog_bytes = backlog_of(port, with);
  }
  with.add(input, stream);
  const double bytes = backlog_of(port, with);
  const double more_bytes = bytes - with.backlog_bytes;
  const Node& node = plant_.nodes()[plant_.from(port)];
  const double memory = std::max(
      bytes / static_cast<double>(port_buffer_bytes(node)),
      (switch_bytes_[plant_.from(port)] + bytes - ports_[port].backlog_bytes) / static_cast<double>(node.buffer_bytes));
  // An overfull port costs no more than a full one, or a device would go all round a ring to avoid it.
  return kFullRateCost * std::pow(with.mbps / room_mbps(port), 2) +
         (kBacklogCost + kFullMemoryCost * std::pow(std::min(memory, 1.0), 2)) * more_bytes / stream.burst_bytes;
}

}  // namespace hollowmere::commissioning
