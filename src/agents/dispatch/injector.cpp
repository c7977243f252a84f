#include "dispatch/injector.h"

#include <algorithm>

#include "simulator/physics.h"

namespace hollowmere::carrier {

double Injector::draw() { return simulator::uniform(simulator::mix(++draws_)); }

bool Injector::is_lost_on(const dataplane::Port& port) {
  const bool is_lost = port.loss > 0 && draw() <= port.loss;
  // A link that is cut is silent, not lossy.
  if (is_lost && port.loss < 1) traffic_.note_loss(port.out);
  return is_lost;
}

Micros Injector::jitter_of(JitterIndex profile) {
  return injects_jitter_ ? std::min(simulator::draw_jitter(table_.fabric.jitter(profile), draw()), kMostInjected) : 0;
}

Micros Injector::delay_on(const dataplane::Port& port, Micros due_us) {
  Micros us = port.delay_us + jitter_of(port.link.jitter);
  if (injects_jitter_) us += std::max<Micros>(0, due_us - table_.now.plant) + port.link.delay_us;
  return std::min(us, kMostInjected);
}

}  // namespace hollowmere::carrier
