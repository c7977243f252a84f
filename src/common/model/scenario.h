#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "model/spec.h"

namespace hollowmere {

// One line of scenario.jsonl.
struct Event {
  enum class Op : std::uint8_t {
    put,
    retire,
    fail,
    restore,  // undoes fail, cut and skew for what it names
    cut,      // the nodes' agents and the controllers named lose the management network; scheduled links stay up
    skew,     // the nodes' clocks run `offset_us` ahead of plant time
  };

  double at_ms = 0;
  Op op = Op::put;
  SpecPtr chain;      // put
  std::string id;     // put and retire
  bool kill = false;  // fail: otherwise a silent pause
  Micros offset_us = 0;
  std::vector<NodeIndex> nodes;
  std::vector<LinkIndex> links;
  std::vector<std::string> controllers;  // "leader", "follower", "all" or an index
};

}  // namespace hollowmere
