#include "wire/traffic.h"

#include "dataplane/parcel_watch.h"

namespace hollowmere::carrier {

void Traffic::note_arrival(ResourceIndex port, std::uint32_t number, Micros now) {
  LossMeter& losses = use({port, false}, now).losses;
  if (number != 0 && losses.arrive(number)) report_.lossy_ports.push_back(port);
}

void Traffic::note_loss(ResourceIndex port) {
  if (ports_[port].losses.lose()) report_.lossy_ports.push_back(port);
}

void Traffic::excuse_gaps() {
  for (auto& [index, port] : ports_) port.losses.excuse_gap();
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
