#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "model/plant.h"

namespace hollowmere::dataplane {

// A simulated fault in one process. Nobody is told: it has to be noticed.
struct Fault {
  enum class Kind : std::uint8_t {
    silence,  // the nodes and links stop, and lose the frames that they hold
    skew,     // the nodes' clocks run `offset_us` ahead of plant time
    cut,      // the process loses the management network, and no socket closes
    restore,  // undoes the others for what it names, and a cut if it names one of the agent's own nodes or nothing
    impair,   // the links lose and delay what they carry, in both directions
  };

  Kind kind = Kind::silence;
  std::vector<std::string> nodes;
  std::vector<std::string> links;
  Micros offset_us = 0;
  double loss = 0;  // a share
  Micros delay_us = 0;
  // Names that are not known here are taken for parts of a passive network, which a later way may cross.
  bool if_crossed = false;
  // The links are impaired only in the direction that leaves this node.
  std::optional<NodeIndex> only_from;
};

}  // namespace hollowmere::dataplane
