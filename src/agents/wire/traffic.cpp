#include "wire/traffic.h"

#include "dataplane/parcel_watch.h"

namespace hollowmere::carrier {
namespace {

// A number's top bit is its series.
constexpr int kCountBits = 31;
constexpr std::uint32_t kCounts = std::uint32_t{1} << kCountBits;

}  // namespace

std::uint32_t Traffic::number_next(ResourceIndex port, QueueClass queue, Micros now) {
  const std::uint32_t series = queue == QueueClass::small ? 1 : 0;
  return series << kCountBits | ++use({port, true}, now).parcels_sent[series] % kCounts;
}

void Traffic::note_arrival(ResourceIndex port, std::uint32_t number, Micros now) {
  LossMeter& losses = use({port, false}, now).losses[number >> kCountBits];
  if (number != 0 && losses.arrive(number)) report_.lossy_ports.push_back(port);
}

void Traffic::note_loss(ResourceIndex port) {
  if (ports_[port].losses[0].lose()) report_.lossy_ports.push_back(port);
}

void Traffic::excuse_gaps() {
  for (auto& [index, port] : ports_) {
    for (LossMeter& losses : port.losses) losses.excuse_gap();
  }
}

Traffic::Port& Traffic::use(const PortUse& use, Micros now) {
  Port& port = ports_[use.port];
  Micros& told = port.told[use.has_sent ? 1 : 0];
  if (now - told >= dataplane::kTellOfParcelsEvery) {
    told = now;
    report_.port_uses.push_back(use);
  }
  return port;
}

}  // namespace hollowmere::carrier
