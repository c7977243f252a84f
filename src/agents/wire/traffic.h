#pragma once

#include <absl/container/flat_hash_map.h>
#include <array>
#include <cstddef>
#include <cstdint>

#include "frames/orders.h"
#include "wire/loss_meter.h"

namespace hollowmere::carrier {

// Numbers the parcels of each port, and reports the ports that are in use and those that lose too many. A port is named
// by the direction that leaves here. Times are the host's.
class Traffic {
 public:
  explicit Traffic(Report& report) : report_(report) {}

  // Returns the number for a parcel that is about to leave.
  std::uint32_t number_next(ResourceIndex port, QueueClass queue, Micros now);
  // That parcel has so many bytes of a message.
  void note_size(ResourceIndex port, std::size_t bytes) { ports_[port].last_bytes = bytes; }
  // A test parcel is about to leave. Returns the size of the last parcel that had a number.
  std::size_t note_test(ResourceIndex port, Micros now) { return use({port, true}, now).last_bytes; }

  // The number is 0 for a test parcel.
  void note_arrival(ResourceIndex port, std::uint32_t number, Micros now);
  void note_loss(ResourceIndex port);
  // This host has dropped some parcels itself, so the next gap on each port says nothing about its link.
  void excuse_gaps();

 private:
  struct Port {
    // Parcels of the small class overtake the others, so each class has a series of its own. The large one is first.
    std::array<std::uint32_t, 2> parcels_sent{};
    std::array<LossMeter, 2> losses;
    std::size_t last_bytes = 0;
    std::array<Micros, 2> told{-kNever, -kNever};  // of those received, and of those sent
  };

  Port& use(const PortUse& use, Micros now);

  Report& report_;
  absl::flat_hash_map<ResourceIndex, Port> ports_;
};

}  // namespace hollowmere::carrier
