#pragma once

// What each message of a triggered chain says of its source's parts. It names its own, and as many of those before it
// as fit. So a sink learns the tag of a frame that was lost from whichever message comes next, and an empty one will
// do.
//
// A host counts the parts that it takes in one *series*, which outlasts its agent's process. When the camera goes to
// another host, that one begins its own.

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "frames/message.h"

namespace hollowmere::carrier {

// A chain or an agent that comes back within this time still tells its sinks of the parts that it had lost.
inline constexpr Micros kPartsAreRemembered = 60 * kSecond;

// One pushed frame. Times are the plant's.
struct Part {
  Micros instance_us = 0;  // that carried it, or was the first to say why none has
  Micros taken_us = 0;
  Fate fate = Fate::on_time;  // at its source
  bool is_beyond_rate = false;
  std::string tag;
};

struct Manifest {
  Micros series = 0;  // when it began, which names it
  // No part lies between a series that ends and one that follows from no later time. Each is 0 if it is not known.
  Micros follows_us = 0;
  Micros ends_us = 0;
  std::uint64_t count = 0;   // of the parts so far
  std::deque<Part> parts;    // the last of those
  std::uint16_t recipe = 0;  // of the message's own frame: from 1 among its spec's, or 0 for none

  void add(Part part);
  // In at most kMostManifestBytes. It lets go of the oldest parts until the rest fit.
  [[nodiscard]] std::string encode(Micros instance_us);
  // The frame that was sent with that instance, if any.
  [[nodiscard]] const Part* frame_of(Micros instance_us) const;
};

// None if the message has lost it, or if a neighbour has sent nonsense.
std::optional<Manifest> manifest_of(const Message& message);

}  // namespace hollowmere::carrier
