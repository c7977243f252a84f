#pragma once

#include <cstdint>

#include "dispatch/table.h"
#include "wire/traffic.h"

namespace hollowmere::carrier {

// Draws the losses and delays that real frames suffer on purpose: those of injected faults, and those of
// Settings::injects_jitter.
class Injector {
 public:
  Injector(const Table& table, Traffic& traffic, std::uint64_t seed, bool injects_jitter)
      : table_(table), traffic_(traffic), draws_(seed), injects_jitter_(injects_jitter) {}

  bool is_lost_on(const dataplane::Port& port);
  Micros jitter_of(JitterIndex profile);
  // For how long the far end is to hold a message whose slots end at that plant time.
  Micros delay_on(const dataplane::Port& port, Micros due_us);

 private:
  double draw();

  const Table& table_;
  Traffic& traffic_;
  std::uint64_t draws_;
  bool injects_jitter_;
};

}  // namespace hollowmere::carrier
